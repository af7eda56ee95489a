package dev.carpool.core.syntax;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LexerTest {
    @Test
    void quotesAndCommentsHideSeparators() {
        String sql = "SELECT 'a;''b', E'\\';', $x$;$x$, \"C;\" /* ; /* ; */ */ -- ;\n, $12, 1.5e3;";

        assertThat(Lexer.tokenize(sql))
                .extracting(Token::text)
                .containsExactly("select", "a;'b", ",", "';", ",", ";", ",", "C;", ",", "12", ",", "1.5e3", ";");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'a", "\"a", "/* /* */", "$$a"})
    void unterminatedTokenIsSyntaxError(String sql) {
        assertThatThrownBy(() -> Lexer.tokenize(sql))
                .isInstanceOfSatisfying(
                        CarpoolException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.SYNTAX_ERROR));
    }
}
