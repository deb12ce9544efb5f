package switchback;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Stamps in the W3C {@code baggage} header. clients/README.md defines our member.
 *
 * <p>All of a cluster's nodes send the same text for a second, so a pin remembers the one that it made, and those
 * that it has believed.
 */
final class Baggage {
    /** {@code variant} is for a request whose caller sent it. */
    record Member(String text, long second, Variant variant) {}

    /** From the last table that had keys. The first signs. {@code leadNs} is fleet time less the process's clock. */
    private record Signer(List<byte[]> keys, long leadNs) {
        long second(long ownNs) {
            return (ownNs + leadNs) / 1_000_000_000;
        }
    }

    private static final int MAX_MEMBERS = 64;
    private static final int MAX_BYTES = 7168;
    private static final int FRESH_S = 10;
    private static final int TAG_BYTES = 10;
    private static final int MAX_VALUE_BYTES = 1024;
    private static final String MAC = "HmacSHA256";
    private static final String KEY = "[!#$%&'*+.^_`|~0-9A-Za-z-]++";
    private static final String VALUE = "[ \t]*+=[ \t]*+[\\x21\\x23-\\x2b\\x2d-\\x3a\\x3c-\\x5b\\x5d-\\x7e]*+";
    private static final Pattern WELL_FORMED =
            Pattern.compile(KEY + VALUE + "(?:[ \t]*+;[ \t]*+" + KEY + "(?:" + VALUE + ")?+)*+");

    private final String name;
    private volatile Signer signer;

    Baggage(String cluster) {
        name = "switchback." + cluster.replace(":", "%3A");
    }

    void noteKeys(Table table, long relayLeadNs) {
        long leadNs = table.fleetLeadUs() == null
                ? System.currentTimeMillis() * 1_000_000 - System.nanoTime()
                : table.fleetLeadUs() * 1000 + relayLeadNs;
        if (!table.spans().isEmpty() && table.spans().get(0).fingerprints() == null) {
            signer = null; // A member with no fingerprints would say that nothing is confirmed.
        } else if (!table.keys().isEmpty()) {
            signer = new Signer(table.keys(), leadNs);
        }
    }

    /** Our member, and as many well-formed others as a header can hold. The first with each key wins. */
    String header(Pin pin, String others) {
        Map<String, String> members = new LinkedHashMap<>();
        int roomBytes = MAX_BYTES;
        Signer known = signer;
        if (known != null) {
            members.put(name, memberOf(pin, known, known.second(System.nanoTime())));
            roomBytes -= members.get(name).length();
        }
        for (String member : split(others)) {
            boolean fits = member.length() < roomBytes && members.size() < MAX_MEMBERS;
            if (fits && !members.containsKey(keyOf(member)) && WELL_FORMED.matcher(member).matches()) {
                members.put(keyOf(member), member);
                roomBytes -= member.length() + 1;
            }
        }
        return String.join(",", members.values());
    }

    /** For a request that has just begun. Each stamp that its caller did not have is mixed in the result. */
    Variant compare(Variant start, String header, long beganNs) {
        Signer known = signer;
        for (String member : split(header)) {
            if (known != null && keyOf(member).equals(name)) {
                return check(member.substring(member.indexOf('=') + 1).trim(), start, known, known.second(beganNs));
            }
        }
        return start;
    }

    private static String[] split(String header) {
        String[] all = header.split(",", MAX_MEMBERS + 1);
        String[] members = new String[Math.min(all.length, MAX_MEMBERS)];
        Arrays.setAll(members, i -> all[i].trim());
        return members;
    }

    private static String keyOf(String member) {
        return member.substring(0, Math.max(0, member.indexOf('='))).trim();
    }

    private String memberOf(Pin pin, Signer known, long second) {
        Member member = pin.ownMember;
        if (member == null || member.second != second) {
            ByteBuffer value = ByteBuffer.allocate(1 + pin.fingerprints.length + TAG_BYTES);
            value.put((byte) second).put(pin.fingerprints).put(tag(known.keys.get(0), second, pin.fingerprints));
            String text = Base64.getUrlEncoder().withoutPadding().encodeToString(value.array());
            pin.ownMember = member = new Member(name + "=" + text, second, null);
        }
        return member.text;
    }

    private Variant check(String text, Variant start, Signer known, long nowS) {
        if (text.length() <= TAG_BYTES || text.length() > MAX_VALUE_BYTES) {
            return start;
        }
        Member[] believed = start.pin.believedMembers;
        int place = text.charAt(text.length() - 2) % believed.length;
        Member last = believed[place];
        if (last != null && last.text.equals(text) && Math.abs(nowS - last.second) <= FRESH_S) {
            return last.variant;
        }
        byte[] value;
        try {
            value = Base64.getUrlDecoder().decode(text);
        } catch (IllegalArgumentException malformed) {
            return start;
        }
        long second = nowS + FRESH_S - (nowS + FRESH_S - value[0] & 0xFF);
        if (value.length <= TAG_BYTES || second < nowS - FRESH_S) {
            return start;
        }
        byte[] fingerprints = Arrays.copyOfRange(value, 1, value.length - TAG_BYTES);
        byte[] tag = Arrays.copyOfRange(value, value.length - TAG_BYTES, value.length);
        if (known.keys.stream().noneMatch(key -> MessageDigest.isEqual(tag, tag(key, second, fingerprints)))) {
            return start;
        }
        Variant variant = start.stamped(new Fingerprints(fingerprints).mix(start.stamps));
        believed[place] = new Member(text, second, variant);
        return variant;
    }

    private byte[] tag(byte[] key, long second, byte[] fingerprints) {
        try {
            Mac mac = Mac.getInstance(MAC);
            mac.init(new SecretKeySpec(key, MAC));
            mac.update((name + "=" + second + ".").getBytes(UTF_8));
            return Arrays.copyOf(mac.doFinal(fingerprints), TAG_BYTES);
        } catch (GeneralSecurityException impossible) { // Every Java platform has it.
            throw new IllegalStateException(impossible);
        }
    }
}
