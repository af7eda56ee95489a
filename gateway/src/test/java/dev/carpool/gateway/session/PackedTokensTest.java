package dev.carpool.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.syntax.Lexer;
import org.junit.jupiter.api.Test;

final class PackedTokensTest {
    @Test
    void hasTheTokensOfTheLexer() {
        String sql = "(1, '1', \"1\", A, 'a', $1, -2.5e3::text, E'it\\'s' /* c */, 'longer text'),".repeat(2000);

        assertThat(new PackedTokens(sql)).isEqualTo(Lexer.tokenize(sql));
    }
}
