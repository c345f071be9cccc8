// The view of who uses the cluster.

import { ask, heading, number, panel, table, text } from "./parts.js";
import { perSecond, period, rate } from "./words.js";

const USE = [
  number("In", (it) => rate(it.per_second.bytes_in)),
  number("Out", (it) => rate(it.per_second.bytes_out)),
  number("From the bucket", (it) => rate(it.per_second.bytes_from_bucket)),
  number("Requests", (it) => perSecond(it.per_second.requests)),
  number("Told to wait", (it) => perSecond(it.per_second.throttled_responses)),
  number("Held by quotas", (it) => period(it.total.throttled_micros / 1e6)),
];

export async function users() {
  const top = await ask("top");
  const none = "Nobody has sent a request in the last minute.";
  return [
    heading([], "Who uses what"),
    panel("users", "Users", "the busiest first; a client id stands for whoever has not logged in",
      table([text("User", (it) => it.name), ...USE], top.users, none)),
    panel("clients", "Clients", "the busiest first",
      table([text("Client id", (it) => it.name.client_id), text("User", (it) => it.name.user ?? "–"), ...USE], top.clients, none)),
  ];
}
