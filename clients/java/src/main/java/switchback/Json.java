package switchback;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** JSON, which the JDK lacks. A value is null, a Boolean, a Long, a Double, a String, a List or a Map. */
final class Json {
    private final String text;
    private int at;

    private Json(String text) {
        this.text = text;
    }

    /** The result cannot be changed. Throws IllegalArgumentException. */
    static Map<String, Object> parse(String text) {
        Json json = new Json(text.strip());
        Map<String, Object> object = json.object();
        json.require(json.at == json.text.length());
        return object;
    }

    static String write(Object value) {
        return write(value, new StringBuilder()).toString();
    }

    private static StringBuilder write(Object value, StringBuilder out) {
        String comma = "";
        if (value instanceof Map<?, ?> map) {
            out.append('{');
            for (Map.Entry<?, ?> each : map.entrySet()) {
                write(each.getKey(), out.append(comma)).append(':');
                write(each.getValue(), out);
                comma = ",";
            }
            return out.append('}');
        }
        if (value instanceof Collection<?> list) {
            out.append('[');
            for (Object each : list) {
                write(each, out.append(comma));
                comma = ",";
            }
            return out.append(']');
        }
        if (value instanceof String string) {
            out.append('"');
            for (char c : string.toCharArray()) {
                if (c < ' ' || c == '"' || c == '\\') {
                    out.append("\\u").append(HexFormat.of().toHexDigits(c));
                } else {
                    out.append(c);
                }
            }
            return out.append('"');
        }
        return out.append(value);
    }

    private Object value() {
        if (take("null")) {
            return null;
        }
        if (take("true")) {
            return true;
        }
        if (take("false")) {
            return false;
        }
        require(at < text.length());
        return switch (text.charAt(at)) {
            case '{' -> object();
            case '[' -> array();
            case '"' -> string();
            default -> number();
        };
    }

    private Map<String, Object> object() {
        Map<String, Object> object = new LinkedHashMap<>();
        require(take("{"));
        while (!take("}")) {
            require(object.isEmpty() || take(","));
            String name = string();
            require(take(":"));
            object.put(name, value());
        }
        return Collections.unmodifiableMap(object);
    }

    private List<Object> array() {
        List<Object> array = new ArrayList<>();
        require(take("["));
        while (!take("]")) {
            require(array.isEmpty() || take(","));
            array.add(value());
        }
        return Collections.unmodifiableList(array);
    }

    private String string() {
        StringBuilder out = new StringBuilder();
        require(take("\""));
        for (char c = next(); c != '"'; c = next()) {
            out.append(c == '\\' ? escaped(next()) : c);
        }
        return out.toString();
    }

    private char escaped(char letter) {
        if (letter == 'u') {
            return (char) HexFormat.fromHexDigits(new String(new char[] {next(), next(), next(), next()}));
        }
        int index = "\"\\/bfnrt".indexOf(letter);
        require(index >= 0);
        return "\"\\/\b\f\n\r\t".charAt(index);
    }

    private Object number() {
        int start = at;
        boolean isWhole = true;
        while (at < text.length() && "+-.eE0123456789".indexOf(text.charAt(at)) >= 0) {
            isWhole &= ".eE".indexOf(next()) < 0;
        }
        String number = text.substring(start, at);
        require(!number.isEmpty());
        if (isWhole && new BigInteger(number).bitLength() < Long.SIZE) {
            return Long.valueOf(number);
        }
        return Double.valueOf(number);
    }

    private char next() {
        require(at < text.length());
        return text.charAt(at++);
    }

    private boolean take(String token) {
        while (at < text.length() && Character.isWhitespace(text.charAt(at))) {
            at++;
        }
        boolean isThere = text.startsWith(token, at);
        at += isThere ? token.length() : 0;
        return isThere;
    }

    private void require(boolean isWellFormed) {
        if (!isWellFormed) {
            throw new IllegalArgumentException("The JSON is malformed at character " + at + ".");
        }
    }
}
