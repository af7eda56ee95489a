# Console sessions

The console kept the user's own token in `sessionStorage`. Each coordinator's address has its own storage, so Sign out [left a working token](bugs/sign_out_keeps_other_coordinators_token.md) at the others. Only the server can make such a copy worthless.

| Option | Verdict |
| --- | --- |
| Sessions in one coordinator's memory | Rejected. A restart signs everybody out, and a load balancer does so at random. |
| Signed sessions without state | Rejected. The coordinators share no secret, and one derived from the verifiers would turn those into credentials. |
| Sign-outs in the set of revocations | Rejected. It never shrinks, and each change crosses every site's link. |
| Sessions in the query log | Chosen. |

A tab cannot read its session at another address, so Sign out ends all sessions of its user. It raises the user's generation, which makes both commands safe to repeat.

With the log alone, nobody could have signed in without a majority, which is when an operator needs the console. After 3 s, a coordinator therefore keeps the session in its own memory. The generation ends that one too.

A restarted coordinator may have replayed a session but not its end. It answers 503 for sessions until it has caught up. The first version answered 401, on which the console discards its session and the user's draft.
