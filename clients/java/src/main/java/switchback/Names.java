package switchback;

/** What may be a name or a label. */
final class Names {
    static final int MAX_NAME_LENGTH = 128;
    static final int MAX_VALUE_LENGTH = 90;
    static final int MAX_LABELS = 4;

    private static final String LETTERS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz_";
    private static final String DIGITS = "0123456789";

    private Names() {}

    static boolean isCluster(String name) {
        return isName(name, LETTERS + DIGITS, LETTERS + DIGITS + ".:-", MAX_NAME_LENGTH);
    }

    static boolean isLabel(String name) {
        return isName(name, LETTERS, LETTERS + DIGITS + ".-", 32);
    }

    static boolean fits(String text, int maxLength) {
        return text.codePointCount(0, text.length()) <= maxLength;
    }

    static boolean isText(String text, int maxLength) {
        return !text.isEmpty() && fits(text, maxLength) && text.codePoints().allMatch(Names::isPrintable);
    }

    private static boolean isPrintable(int codePoint) {
        return switch (Character.getType(codePoint)) {
            case Character.CONTROL, Character.FORMAT, Character.SURROGATE, Character.PRIVATE_USE -> false;
            case Character.UNASSIGNED, Character.LINE_SEPARATOR, Character.PARAGRAPH_SEPARATOR -> false;
            case Character.SPACE_SEPARATOR -> codePoint == ' ';
            default -> true;
        };
    }

    private static boolean isName(String name, String first, String rest, int maxLength) {
        return !name.isEmpty()
                && name.length() <= maxLength
                && first.indexOf(name.charAt(0)) >= 0
                && name.chars().allMatch(c -> rest.indexOf(c) >= 0);
    }
}
