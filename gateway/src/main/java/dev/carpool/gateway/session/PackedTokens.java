package dev.carpool.gateway.session;

import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;

/** The tokens of a large text in 12 bytes each, instead of 30. Equal short tokens share their type and text. It is immutable. */
final class PackedTokens extends AbstractList<Token> implements RandomAccess {
    /** The arrays of a block are small enough for the collector to move. */
    private static final int BLOCK_SIZE = 1 << 14;

    private static final int MAX_SHARED_LENGTH = 3;

    private final List<Content[]> contents = new ArrayList<>();

    /** The start and the end of each token. */
    private final List<int[]> bounds = new ArrayList<>();

    private int size;

    private record Content(Token.Type type, String text) {}

    PackedTokens(String sql) {
        Lexer lexer = new Lexer(Lexer.checkCharacters(sql));
        Map<Content, Content> sharedContents = new HashMap<>();
        for (Token token = lexer.readToken(); token.type() != Token.Type.END; token = lexer.readToken()) {
            int offset = size++ % BLOCK_SIZE;
            if (offset == 0) {
                contents.add(new Content[BLOCK_SIZE]);
                bounds.add(new int[2 * BLOCK_SIZE]);
            }
            Content content = new Content(token.type(), token.text());
            contents.getLast()[offset] = token.text().length() > MAX_SHARED_LENGTH
                    ? content
                    : sharedContents.computeIfAbsent(content, first -> first);
            bounds.getLast()[2 * offset] = token.start();
            bounds.getLast()[2 * offset + 1] = token.end();
        }
    }

    @Override
    public Token get(int index) {
        int offset = Objects.checkIndex(index, size) % BLOCK_SIZE;
        Content content = contents.get(index / BLOCK_SIZE)[offset];
        int[] blockBounds = bounds.get(index / BLOCK_SIZE);
        return new Token(content.type(), content.text(), blockBounds[2 * offset], blockBounds[2 * offset + 1]);
    }

    @Override
    public int size() {
        return size;
    }
}
