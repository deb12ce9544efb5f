package switchback;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A caller's confirmed stamps, as its baggage has them. clients/README.md defines the bytes. */
final class Fingerprints {
    private static final int BUCKET_BITS = 7;
    private static final int MIN_WIDTH = 13;
    private static final int MAX_WIDTH = 55;
    private static final int CONFIRMED = 0;
    private static final int MIXED = 6;

    private final Set<Long> theirs = new HashSet<>();
    private final byte salt;
    private final int width;

    Fingerprints(byte[] data) {
        salt = data.length < 2 ? 0 : data[0];
        width = data.length < 2 ? 0 : data[1];
        long bucket = 0;
        for (int at = 16; width >= MIN_WIDTH && width <= MAX_WIDTH && at + width < Byte.SIZE * data.length; ) {
            if (bit(data, at++) == 1) {
                bucket++;
                continue;
            }
            long each = bucket;
            for (int i = 0; i < width; i++) {
                each = each << 1 | bit(data, at++);
            }
            theirs.add(each);
        }
    }

    /** A stamp stays confirmed only if it has one of these fingerprints, and no other stamp has that. */
    List<Stamp> mix(List<Stamp> stamps) {
        Map<Long, Integer> counts = new HashMap<>();
        stamps.stream().filter(s -> s.status() == CONFIRMED).forEach(s -> counts.merge(of(s), 1, Integer::sum));
        List<Stamp> mixed = new ArrayList<>();
        for (Stamp s : stamps) {
            boolean stays = s.status() != CONFIRMED || theirs.contains(of(s)) && counts.get(of(s)) == 1;
            mixed.add(stays ? s : new Stamp(s.experiment(), s.version(), s.block(), s.arm(), MIXED));
        }
        return List.copyOf(mixed);
    }

    private static int bit(byte[] data, int at) {
        return data[at / Byte.SIZE] >> 7 - at % Byte.SIZE & 1;
    }

    private long of(Stamp stamp) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(salt);
            long name = ByteBuffer.wrap(digest.digest(stamp.experiment().getBytes(UTF_8)))
                    .getLong();
            long state = stamp.arm() + 16 * (stamp.block() & 1) + 32 * stamp.version() + 65_536 * stamp.block();
            return name >>> Long.SIZE - BUCKET_BITS - width ^ state & (1L << (width + 1) / 2) - 1;
        } catch (NoSuchAlgorithmException impossible) { // Every Java platform has it.
            throw new IllegalStateException(impossible);
        }
    }
}
