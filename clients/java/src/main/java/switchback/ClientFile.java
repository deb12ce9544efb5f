package switchback;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32;

/**
 * The file that the relay makes for one client. clients/README.md defines it.
 *
 * <p>It stays mapped until nothing refers to it. Once it has been truncated, it reads as zeros.
 *
 * <p>The JVM skips an instruction that meets a page which is gone, and throws InternalError some time later, perhaps in
 * the app's code. Only a copy shows that it has failed. So {@link #load} copies, and brings the error on at once. And
 * each write is followed by a load of the same page.
 */
final class ClientFile {
    static final long MAGIC = 0x3159414c45525753L; // SWRELAY1
    static final int SLOT_BYTES = 32 << 10;
    static final int ASKED_BYTES = 16 << 10;
    static final int ASKED_AT = SLOT_BYTES - ASKED_BYTES;
    static final int SLOT_WORDS = SLOT_BYTES / Long.BYTES - 1;
    static final int MAX_SLOTS = 1024;
    static final int TABLES_AT = (1 + MAX_SLOTS) * SLOT_BYTES;
    static final int TABLE_BYTES = 8 << 20;
    static final int END_MARK_AT = TABLES_AT + 2 * TABLE_BYTES;
    static final int FILE_BYTES = END_MARK_AT + Long.BYTES;

    static final int TRUSTED_UNTIL_NS = 8;
    static final int LEAD_NS = 16;
    static final int TABLE_NUMBER = 24;
    static final int SLOTS = 32;
    static final int ACKNOWLEDGED = 40;
    static final int LATE = 48;
    static final int DROPPED = 56;
    static final int STATE = 64;
    static final int HELD_SINCE_NS = 72;
    static final int UNKEPT = 80;
    static final int HAS_LEFT = 104;
    static final int CLAIMED = 256;

    static final long OPEN = 1;
    static final long CLOSED = 2;
    static final long LEAVING = 4;
    static final long STOPPING = 5;

    private static final long BUSY = 1 << 12;
    private static final long UNREAD = Long.MIN_VALUE + 1;
    private static final VarHandle WORDS = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    final String name;
    private final FileChannel lock;
    private final ByteBuffer memory;
    private final LongBuffer words;
    private final long[] storeScratch = new long[1];
    private volatile Object loss;
    private Stats answers = Stats.NONE;

    /** Call it on a thread that nobody interrupts, since that would release the lock. */
    ClientFile(Path folder, String name) throws IOException {
        this.name = name;
        lock = FileChannel.open(folder.resolve(name), READ, WRITE);
        try {
            if (lock.size() != FILE_BYTES || lock.tryLock() == null) {
                throw new IOException(folder.resolve(name) + " is not this client's file");
            }
            memory = lock.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
            words = memory.asLongBuffer();
        } catch (IOException error) {
            lock.close();
            throw error;
        }
    }

    void release() {
        Closing.quietly(lock);
    }

    /** Ask just before {@link #claim} and {@link #append}. */
    boolean isWhole() {
        return isWhole(new long[1]);
    }

    boolean isWhole(long[] scratch) {
        if (load(END_MARK_AT, scratch)[0] != MAGIC && loss == null) {
            loss = "It has been made long again.";
        }
        return loss == null;
    }

    long load(int at) {
        return load(at, new long[1])[0];
    }

    /** Fills and returns {@code copy}. Each word is read whole. */
    long[] load(int at, long[] copy) {
        if (loss == null) {
            try {
                copy[0] = UNREAD;
                words.get(at / Long.BYTES, copy);
                VarHandle.acquireFence();
                if (copy[0] != UNREAD) {
                    return copy;
                }
                loss = new byte[name.length()][0]; // This enters the JVM, which then throws.
            } catch (InternalError fault) {
                loss = fault;
            }
        }
        Arrays.fill(copy, 0);
        return copy;
    }

    /** It takes no memory, so that a loss can be declared on a full heap. */
    synchronized void store(int at, long value) {
        try {
            if (isWhole(storeScratch)) {
                WORDS.setVolatile(memory, at, value);
                load(at, storeScratch);
            }
        } catch (InternalError fault) {
            loss = fault;
        }
    }

    synchronized void noteAsked(String experiment) {
        CRC32 checksum = new CRC32();
        checksum.update(experiment.getBytes(UTF_8));
        for (int shift = 0; shift <= 16; shift += 16) {
            int place = (int) ((checksum.getValue() >> shift) % ASKED_BYTES);
            int at = ASKED_AT + place - place % Long.BYTES;
            store(at, load(at) | 1L << place % Long.BYTES * Byte.SIZE);
        }
    }

    long relayNowNs() {
        return System.nanoTime() + load(LEAD_NS);
    }

    boolean isTrusted() {
        return relayNowNs() < load(TRUSTED_UNTIL_NS);
    }

    /** It remembers them, since a truncation erases them. */
    synchronized Stats answers() {
        answers = new Stats(
                0,
                Math.max(answers.acknowledged(), load(ACKNOWLEDGED)),
                Math.max(answers.late(), load(LATE)),
                Math.max(answers.dropped(), load(DROPPED)));
        return answers;
    }

    /** One that is being overwritten is empty. */
    Table table(long number) {
        if (number == 0 || !isWhole()) {
            return Table.EMPTY;
        }
        int at = TABLES_AT + (int) (number & 1) * TABLE_BYTES;
        long frame = load(at);
        int size = (int) Math.min(Integer.toUnsignedLong((int) frame), TABLE_BYTES - Long.BYTES);
        long[] framed = load(at, new long[1 + (size + Long.BYTES - 1) / Long.BYTES]);
        ByteBuffer bytes = ByteBuffer.allocate(framed.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        bytes.asLongBuffer().put(framed);
        CRC32 checksum = new CRC32();
        checksum.update(bytes.array(), Long.BYTES, size);
        if (checksum.getValue() != frame >>> 32) {
            return Table.EMPTY;
        }
        return Table.parse(new String(bytes.array(), Long.BYTES, size, UTF_8));
    }

    /** Returns where the slot starts, or 0 if none is free. */
    int claim(long owner) {
        long slots = Math.min(load(SLOTS), MAX_SLOTS);
        try {
            for (int at = SLOT_BYTES; at <= slots * SLOT_BYTES; at += SLOT_BYTES) {
                if (load(at) == 0 && loss == null) {
                    boolean isClaimed = WORDS.compareAndSet(memory, at, 0L, owner);
                    load(at);
                    if (isClaimed && loss == null) {
                        WORDS.getAndAdd(memory, CLAIMED, 1L);
                        load(CLAIMED);
                        return at;
                    }
                }
            }
        } catch (InternalError fault) {
            loss = fault;
        }
        return 0;
    }

    /** Adds that many words to a slot, and takes it from one state to the next. Fails if it was sealed. */
    boolean append(int slot, long state, long next, long[] entries, int count, long[] scratch) {
        int at = slot + Long.BYTES * (1 + (int) (state & SLOT_WORDS));
        boolean isCommitted = false;
        try {
            if (WORDS.compareAndSet(memory, slot, state, state | BUSY)) {
                words.put(at / Long.BYTES, entries, 0, count);
                isCommitted = WORDS.compareAndSet(memory, slot, state | BUSY, next);
                if (!isCommitted) {
                    WORDS.getAndBitwiseAnd(memory, slot, ~BUSY);
                }
                load(at + Long.BYTES * (count - 1), scratch);
            }
            load(slot, scratch);
        } catch (InternalError fault) {
            loss = fault;
        }
        return isCommitted;
    }
}
