// A real OpenID Connect provider on loopback, with its own sign-in form. It prints its issuer.
// Usage: node serve.js REDIRECT_URI. Any password will do, and the login "ada+sre+eu" is Ada in two groups.
import { once } from "node:events";
import { createServer } from "node:http";
import Provider from "oidc-provider";

const server = createServer().listen(0, "127.0.0.1");
await once(server, "listening");
const issuer = `http://127.0.0.1:${server.address().port}`;
const provider = new Provider(issuer, {
  clients: [{ client_id: "switchback", client_secret: "sesame", redirect_uris: [process.argv[2]] }],
  claims: { email: ["email", "email_verified"], groups: ["groups"] },
  pkce: { required: () => true },
  findAccount(_, id) {
    const [name, ...groups] = id.split("+");
    return { accountId: id, claims: () => ({ sub: id, email: `${name}@example.com`, email_verified: true, groups }) };
  },
});
// Its pages would fetch a font from elsewhere.
provider.use(async (context, next) => {
  await next();
  if (typeof context.body === "string") context.body = context.body.replaceAll(/@import[^;]*;/g, "");
});
server.on("request", provider.callback());
console.log(`issuer ${issuer}`);
