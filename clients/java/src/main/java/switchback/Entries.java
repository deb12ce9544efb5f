package switchback;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.List;

/** The entries of a slot. Their MessagePack needs only one form each of array, text and integer. */
final class Entries {
    private static final int HAS_DURATIONS = 0xc3;

    private final ByteArrayOutputStream body = new ByteArrayOutputStream();

    private Entries() {}

    static long[] definition(int number, List<Stamp> stamps, List<String> metrics, List<String> labels) {
        Entries out = new Entries().array(4).array(stamps.size());
        for (Stamp stamp : stamps) {
            out.array(5).text(stamp.experiment()).integer(stamp.version()).integer(stamp.block());
            out.integer(stamp.arm()).integer(stamp.status());
        }
        return out.texts(metrics).texts(labels).head(HAS_DURATIONS, 0, 0).entry(number);
    }

    static long[] note(long nowUs, List<Stamp> stamps, long change) {
        Entries out = new Entries().array(2).integer(nowUs).array(stamps.size());
        for (Stamp stamp : stamps) {
            out.array(3).text(stamp.experiment()).integer(stamp.block()).integer(change);
        }
        return out.entry(0);
    }

    /** Puts how long a request took in the last three digits of its end. */
    static long rowTime(long beganNs, long endedNs) {
        long code = 0;
        if (endedNs - beganNs > 100_000_000) {
            long units = (endedNs - beganNs) >> 21;
            for (; units >= 64; units >>= 1) {
                code += 32;
            }
            code = Math.min(code + units, 999);
        }
        return endedNs - endedNs % 1000 + code;
    }

    /** Adds to the time of each row among these entries. */
    static void shiftRows(long[] words, long byNs) {
        for (int at = 0; at < words.length; at += (int) words[at]) {
            if (words[at] >>> 32 != 0) {
                words[at + (int) words[at] - 1] += byNs;
            }
        }
    }

    private Entries head(int type, long value, int bytes) {
        body.write(type);
        for (int i = bytes - 1; i >= 0; i--) {
            body.write((int) (value >> 8 * i));
        }
        return this;
    }

    private Entries array(int length) {
        return head(0xdc, length, 2);
    }

    private Entries integer(long number) {
        return head(0xd3, number, 8);
    }

    private Entries text(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        head(0xda, bytes.length, 2).body.writeBytes(bytes);
        return this;
    }

    private Entries texts(List<String> texts) {
        array(texts.size());
        for (String text : texts) {
            text(text);
        }
        return this;
    }

    private long[] entry(int number) {
        byte[] bytes = body.toByteArray();
        long[] words = new long[2 + (bytes.length + 7) / 8];
        words[0] = words.length;
        words[1] = (long) bytes.length << 32 | number;
        for (int i = 0; i < bytes.length; i++) {
            words[2 + i / 8] |= Byte.toUnsignedLong(bytes[i]) << i % 8 * 8;
        }
        return words;
    }
}
