package switchback;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/** What the relay has posted: the stamps and settings of the next few seconds. */
record Table(List<Span> spans, List<byte[]> keys, Long fleetLeadUs) {
    static final Table EMPTY = new Table(List.of(), List.of(), null);

    record Choice(String experiment, String arm, Settings settings) {}

    record Span(long untilNs, List<Stamp> stamps, List<Choice> choices, byte[] fingerprints) {}

    /** A malformed one is empty, since a request is reading it. */
    static Table parse(String text) {
        try {
            Map<String, Object> posted = Json.parse(text);
            List<Span> spans = new ArrayList<>();
            for (Object span : (List<?>) posted.get("spans")) {
                spans.add(span((Map<?, ?>) span, (List<?>) posted.get("choices")));
            }
            List<byte[]> keys = new ArrayList<>();
            for (String field : List.of("signing_keys", "caller_keys")) {
                ((List<?>) posted.get(field)).forEach(key -> keys.add(bytes(key)));
            }
            return new Table(spans, keys, (Long) posted.get("fleet_lead_us"));
        } catch (RuntimeException malformed) {
            return EMPTY;
        }
    }

    /** Returns null once the table has run out. */
    Span at(long nowNs) {
        for (Span span : spans) {
            if (nowNs < span.untilNs) {
                return span;
            }
        }
        return null;
    }

    static Stamp stamp(List<?> posted) {
        int arm = ((Long) posted.get(3)).intValue();
        int status = ((Long) posted.get(4)).intValue();
        return new Stamp((String) posted.get(0), (Long) posted.get(1), (Long) posted.get(2), arm, status);
    }

    private static Span span(Map<?, ?> posted, List<?> allChoices) {
        List<Stamp> stamps = new ArrayList<>();
        for (Object stamp : (List<?>) posted.get("stamps")) {
            stamps.add(stamp((List<?>) stamp));
        }
        List<Choice> choices = new ArrayList<>();
        for (Object index : (List<?>) posted.get("choices")) {
            choices.add(choice((Map<?, ?>) allChoices.get(((Long) index).intValue())));
        }
        byte[] fingerprints = posted.containsKey("fingerprints") ? bytes(posted.get("fingerprints")) : null;
        return new Span((Long) posted.get("until_ns"), List.copyOf(stamps), choices, fingerprints);
    }

    private static byte[] bytes(Object posted) {
        return Base64.getDecoder().decode((String) posted);
    }

    /** Its names are interned, so that they are quick to compare with the app's literals. */
    private static Choice choice(Map<?, ?> posted) {
        String experiment = (String) posted.get("experiment");
        String arm = (String) posted.get("name");
        return new Choice(experiment.intern(), arm.intern(), new Settings(posted.get("settings")));
    }
}
