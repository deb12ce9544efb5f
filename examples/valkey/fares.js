// A fare search with a look-aside cache: `GET /fares?region=a&routes=3,17,4`. It knows nothing of Switchback.
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "iovalkey";
import prometheus from "prom-client";

const FARE_BYTES = 2000;
const PRICING_MS = 1; // For each fare that the cache lacks.
const STORE = `for i, key in ipairs(KEYS) do
  redis.call("SET", key, ARGV[2], "PX", math.random(ARGV[1] / 2, ARGV[1]))
end`;

prometheus.collectDefaultMetrics();
const hits = new prometheus.Counter({ name: "fare_cache_hits_total", help: "Fares that the cache had." });
const misses = new prometheus.Counter({ name: "fare_cache_misses_total", help: "Fares that were priced." });
const duration = new prometheus.Histogram({
  name: "http_request_duration_seconds",
  help: "The time to answer.",
  labelNames: ["region"],
  buckets: prometheus.exponentialBuckets(0.002, 1.25, 24),
});

const cache = new Cluster(process.env.CACHES.split(","), {
  slotsRefreshInterval: 250,
  maxRedirections: 1,
  retryDelayOnFailover: 1,
  retryDelayOnClusterDown: 1,
  redisOptions: { commandTimeout: 1000 },
});
cache.on("error", () => {});

async function search(region, routes) {
  const keys = routes.map((route) => `{${region}}${route}`);
  const cached = await cache.mgetBuffer(keys).catch(() => []); // Without a cache, every fare is priced.
  const absent = keys.filter((_, index) => !cached[index]);
  const fare = "".padEnd(FARE_BYTES);
  if (absent.length) cache.eval(STORE, absent.length, ...absent, process.env.FARE_LASTS_MS, fare).catch(() => {});
  await sleep(PRICING_MS * absent.length);
  hits.inc(keys.length - absent.length);
  misses.inc(absent.length);
  return keys.length - absent.length;
}

const server = createServer(async (request, response) => {
  const { pathname, searchParams } = new URL(request.url, "http://localhost");
  if (pathname === "/metrics") {
    response.setHeader("Content-Type", prometheus.register.contentType);
    return response.end(await prometheus.register.metrics());
  }
  const region = searchParams.get("region");
  const finish = duration.startTimer({ region });
  const found = await search(region, searchParams.get("routes").split(","));
  response.end(JSON.stringify({ hits: found, took_s: finish(), at_ms: performance.timeOrigin + performance.now() }));
});
server.keepAliveTimeout = 600_000;
cache.once("ready", () => server.listen(0, "127.0.0.1", () => console.log(`127.0.0.1:${server.address().port}`)));
