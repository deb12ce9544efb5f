package switchback;

import java.util.Collections;
import java.util.Map;

/**
 * An arm's values from the experiment file. They cannot be changed.
 *
 * <p>Each getter returns its fallback if the setting is absent or of another type. With no relay there are no settings.
 */
public final class Settings {
    static final Settings NONE = new Settings(Collections.emptyMap());

    private final Map<String, Object> values;

    @SuppressWarnings("unchecked") // Each map that Json makes has this type.
    Settings(Object parsed) {
        values = (Map<String, Object>) parsed;
    }

    /**
     * {@return settings of your own, as for a test}
     *
     * @param values booleans, numbers, text, and lists and maps of those
     */
    public static Settings of(Map<String, ?> values) {
        return parse(Json.write(values));
    }

    /**
     * {@return settings from their JSON}
     *
     * @param json an object
     * @throws IllegalArgumentException if it is malformed
     */
    public static Settings parse(String json) {
        return new Settings(Json.parse(json));
    }

    /**
     * {@return whether the arm has a setting}
     *
     * @param name the setting
     */
    public boolean has(String name) {
        return values.containsKey(name);
    }

    /**
     * {@return a setting that is true or false}
     *
     * @param name the setting
     * @param fallback control's value
     */
    public boolean getBoolean(String name, boolean fallback) {
        return values.get(name) instanceof Boolean value ? value : fallback;
    }

    /**
     * {@return a setting that is a whole number, and fits an int}
     *
     * @param name the setting
     * @param fallback control's value
     */
    public int getInt(String name, int fallback) {
        long value = getLong(name, fallback);
        return value == (int) value ? (int) value : fallback;
    }

    /**
     * {@return a setting that is a whole number}
     *
     * @param name the setting
     * @param fallback control's value
     */
    public long getLong(String name, long fallback) {
        if (values.get(name) instanceof Double number && number == Math.rint(number) && Math.abs(number) < 0x1p63) {
            return number.longValue();
        }
        return values.get(name) instanceof Long value ? value : fallback;
    }

    /**
     * {@return a setting that is any number}
     *
     * @param name the setting
     * @param fallback control's value
     */
    public double getDouble(String name, double fallback) {
        return values.get(name) instanceof Number value ? value.doubleValue() : fallback;
    }

    /**
     * {@return a setting that is text}
     *
     * @param name the setting
     * @param fallback control's value
     */
    public String getString(String name, String fallback) {
        return values.get(name) instanceof String value ? value : fallback;
    }

    /** {@return all settings, each a Boolean, Long, Double, String, List or Map} */
    public Map<String, Object> asMap() {
        return values;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Settings settings && values.equals(settings.values);
    }

    @Override
    public int hashCode() {
        return values.hashCode();
    }

    /** {@return the settings as JSON} */
    @Override
    public String toString() {
        return Json.write(values);
    }
}
