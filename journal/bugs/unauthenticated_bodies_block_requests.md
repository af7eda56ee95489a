# Idle connections without a token blocked every request with a body

**Found by:** testing of the guards.

**Symptom:** Nine incomplete bodies of `GET /health` made every query and transaction get 429.

**Cause:** Bodies of public routes were buffered, and charged to one budget for all clients.

**Fix:** The bodies of public routes and of `GET` are discarded. `BodyBudget` gives one user at most 6 of the 8 largest bodies, and keeps the last for operators.

**What failed on the way:** nothing.

**Cost:** One user can have 6 bodies of the maximum size in progress, instead of 8.

**Test:** `HttpServerTest.incompleteBodiesOfOneClientDoNotBlockAnother`.
