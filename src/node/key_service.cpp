#include "node/key_service.h"

#include "base/check.h"
#include "base/overloaded.h"
#include "node/frontier_relay.h"
#include "node/timing.h"
#include "query/history.h"
#include "wire/message.h"
#include "wire/records_encoding.h"

namespace freezeframe {
namespace {

// A gateway has at most two under way in a group, and repeats them.
constexpr std::size_t requests_max = 1024;

// Recent records are read in the order of their stamps, up to the first of these limits. A
// straggler that belongs among those left out is `out_of_order`. The first is half of what a
// message holds, and the others keep a new writer's wait to about a second.
constexpr std::size_t recent_sent_max = message_size_max / 2;
constexpr std::size_t recent_read_max = 256 << 20;
constexpr std::size_t recent_records_max = 1 << 21;

}  // namespace

void KeyService::on_message(Peer from, KeyMessage&& message, Now now) {
  std::visit(Overloaded{
                 [&](AskTails& ask) { park(from, std::move(ask), false, now); },
                 [&](AskVerdicts& ask) {
                   const bool paced = ask.paced;
                   park(from, std::move(ask), paced, now);
                 },
                 [&](AskKeys& ask) {
                   if (is_well_formed(ask.keys)) park(from, std::move(ask), true, now);
                 },
                 [&](AwaitCauses& ask) { causes_.await(from, ask, now); },
                 [&](AskWriter& ask) { causes_.pass_on(from, ask, now); },
                 [&](WriterNews& news) { causes_.pass_back(std::move(news)); },
                 [&](AskFrontier& ask) { frontier_asks_.emplace_back(from, ask); },
                 [&](RelayedFrontier& relayed) { relay(context_, from, relayed); },
                 [](auto& /*answer*/) {},
             },
             message);
}

template <class Ask>
void KeyService::park(Peer from, Ask ask, bool paced, Now now) {
  if (requests_.size() >= requests_max) return;
  const RequestKey key{from, ask.request};
  requests_.try_emplace(key, Request{std::move(ask), paced, ++serial_}).first->second.expires_at =
      now.steady + timing::key_request_lasts;
}

void KeyService::on_disconnect(Peer peer, Now /*now*/) {
  std::erase_if(requests_, [&](const auto& entry) { return entry.first.first == peer; });
}

Uptime KeyService::on_turn(Now now, Instant ceiling, Instant wall) {
  causes_.on_turn(now);
  // Only now has the clock been read since they came.
  for (const auto& [from, ask] : frontier_asks_)
    tell_frontier(from, ask, {ask.asked_at.value_or(long_ago), now.wall, ceiling, wall});
  frontier_asks_.clear();
  if (requests_.empty() && !paced_) return never;
  std::erase_if(requests_, [&](const auto& entry) {
    return !entry.second.started && entry.second.expires_at <= now.steady;
  });
  // An answer from memory removes its request at once.
  std::vector<std::pair<RequestKey, decltype(Request::ask)>> ready;
  for (auto& [key, request] : requests_) {
    if (request.started || request.paced) continue;
    request.started = std::visit([&](const auto& ask) { return can_answer(ask); }, request.ask);
    if (request.started) ready.emplace_back(key, std::move(request.ask));
  }
  for (const auto& entry : ready) {
    std::visit([&](const auto& ask) { answer(entry.first, ask); }, entry.second);
  }
  return start_paced(now);
}

void KeyService::tell_frontier(Peer to, const AskFrontier& ask, Frontier::Reading reading) {
  if (!context_.replica.verified()) return;
  const Instant frontier = context_.replica.frontier();
  Frontier answer{frontier, ask.since, context_.history.moves(ask.since, frontier),
                  context_.replica.current()->term};
  if (ask.asked_at) answer.reading = reading;
  const Stream* latest = context_.replica.current()->latest_in(ask.slot);
  if (latest != nullptr && !latest->closed) {
    answer.slot_sealed = context_.replica.delivered_seal(latest->id);
    answer.slot_delay = context_.replica.delay_of(latest->id);
  }
  context_.network.send(to, {context_.group, KeyMessage{std::move(answer)}});
}

// P12. One runs at a time, on a thread that gives way to others, and is followed by a rest as long
// as itself. So together they take at most half a core, and half of one reader's share of the disk.
Uptime KeyService::start_paced(Now now) {
  if (paced_ && requests_.contains(*paced_) && requests_.at(*paced_).started) return never;
  if (std::exchange(paced_, std::nullopt)) {
    paced_at_ = now.steady + std::min(now.steady - paced_at_, timing::search_rest_max);
  }
  Request* first = nullptr;
  RequestKey first_key;
  for (auto& [key, request] : requests_) {
    if (!request.paced || request.started) continue;
    const bool ready = std::visit([&](const auto& ask) { return can_answer(ask); }, request.ask);
    if (!ready || (first != nullptr && first->serial < request.serial)) continue;
    first = &request;
    first_key = key;
  }
  if (first == nullptr) return never;
  if (now.steady < paced_at_) return paced_at_;
  CHECK(!paced_, "P12: paced searches run one at a time");
  first->started = true;
  paced_ = first_key;
  paced_at_ = now.steady;
  const auto ask = std::move(first->ask);
  std::visit([&](const auto& kind) { answer(first_key, kind); }, ask);
  return requests_.contains(first_key) ? never : now.steady;
}

bool KeyService::is_current(const Term& term) const {
  return context_.replica.verified() && context_.replica.current()->term >= term;
}

template <class Ask>
bool KeyService::has_reached(const Ask& ask) {
  Standing& replica = context_.replica;
  if (!is_current(ask.term)) return false;
  if (replica.frontier() >= ask.frontier && replica.delivered(ask.stream) >= ask.count &&
      replica.delivered(ask.side_stream) >= ask.side_count) {
    return true;
  }
  replica.hurry(std::max(ask.frontier, replica.frontier() + 1ns));
  return false;
}

bool KeyService::can_answer(const AskVerdicts& ask) {
  const auto is_delivered = [this](const BatchId& batch) {
    const Config& config = *context_.replica.current();
    const bool forgotten = raw(batch.stream) <= config.streams_opened && !config.find(batch.stream);
    return forgotten || context_.replica.delivered(batch.stream) >= batch.number;
  };
  if (ask.sides_past != beginning_of_time && context_.replica.sides_sealed() <= ask.sides_past) {
    context_.replica.await_revision(ask.sides_past);
    return false;
  }
  if (ask.or_delivered && context_.replica.verified() &&
      std::ranges::all_of(*ask.or_delivered, is_delivered)) {
    return true;
  }
  if (!has_reached(ask)) return false;
  if (ask.revision <= ask.sides_past || context_.replica.late_frontier() > ask.revision)
    return true;
  context_.replica.await_revision(ask.revision);
  return false;
}

void KeyService::reply(RequestKey request, KeyMessage message) {
  requests_.erase(request);
  context_.network.send(request.first, {context_.group, std::move(message)});
}

// After an error nothing is sent: the gateway asks again, and asks the other replicas.
void KeyService::answer(RequestKey request, const AskVerdicts& ask) {
  const auto done = [this, request](Result<FoundKeys> found) {
    if (!found) return void(requests_.erase(request));
    reply(request, FoundVerdicts{request.second, SharedBytes(encoded(found->saved)),
                                 SharedBytes(encoded(found->rejected)), std::move(found->reasons),
                                 std::move(found->expired), std::move(found->retained),
                                 std::move(found->logged)});
  };
  context_.history.find_keys(ask.keys, ask.since, done, ask.until, ask.paced);
}

void KeyService::answer(RequestKey request, const AskKeys& ask) {
  const auto done = [this, request, frontier = context_.replica.frontier(),
                     term = context_.replica.current()->term](Result<FoundRuns> found) {
    if (!found) return void(requests_.erase(request));
    reply(request,
          KnownKeys{request.second, std::move(found->known), std::move(found->expired), frontier,
                    term, std::move(found->retained), std::move(found->fingerprints)});
  };
  context_.history.find_runs({ask.keys, ask.since, ask.until, true, ask.with_fingerprints}, done);
}

void KeyService::answer(RequestKey request, const AskTails& ask) {
  const auto done = [this, request, after = ask.recent_after,
                     frontier =
                         context_.replica.frontier()](Result<std::vector<SensorTail>> found) {
    if (!found) return void(requests_.erase(request));
    add_recent(request, {request.second, std::move(*found), {}, frontier},
               after.value_or(end_of_time));
  };
  context_.history.tails(ask.sensors, done);
}

// A writer needs only their keys, times and stamps.
bool KeyService::Gathering::add(const SharedBytes& page) {
  Records bare;
  if (!decode_records(page.span(), bare)) return false;
  bare.values.clear();
  bare.layouts.assign(1, Layout{});
  std::ranges::fill(bare.layout, 0);
  std::ranges::fill(bare.offset, 0);
  tails.recent.emplace_back(encoded(bare));
  records += bare.size();
  bytes_read += page.size();
  bytes_to_send += tails.recent.back().size();
  return records < recent_records_max && bytes_read < recent_read_max &&
         bytes_to_send < recent_sent_max;
}

void KeyService::add_recent(RequestKey request, Tails tails, Instant after) {
  RangeQuery range{after, after, std::vector<SensorId>()};
  for (const SensorTail& tail : tails.tails) {
    if (!tail.latest || tail.latest->stamp.instant <= after) continue;
    range.sensors->push_back(tail.sensor);
    range.to = std::max(range.to, tail.latest->stamp.instant);
  }
  if (range.sensors->empty()) return reply(request, std::move(tails));
  RARE_PATH("keys: a sensor has records past the new floor");
  // A picture far past the frontier waits for it, and the frontier may be waiting for these tails.
  range.from = std::min(after, context_.replica.frontier());
  context_.history.query_urgently(
      PictureQuery{range.from, range.sensors},
      [this, request, tails, range](Result<QueryAnswer> answer) mutable {
        if (!answer) return void(requests_.erase(request));
        Gathering gathering{std::move(tails)};
        for (const SensorTail& tail : gathering.tails.tails)
          gathering.bytes_to_send += tail.clock ? tail.clock->size() : 0;
        if (!gathering.add(std::get<PictureAnswer>(answer->body).records))
          return reply(request, std::move(gathering.tails));
        add_pages(request, std::move(gathering), std::move(range));
      });
}

void KeyService::add_pages(RequestKey request, Gathering gathering, RangeQuery range) {
  context_.history.query_urgently(range, [this, request, gathering = std::move(gathering),
                                          range](Result<QueryAnswer> answer) mutable {
    if (!answer) return void(requests_.erase(request));
    const auto& page = std::get<RangeAnswer>(answer->body);
    if (!gathering.add(page.records) || !page.next)
      return reply(request, std::move(gathering.tails));
    range.after = page.next;
    add_pages(request, std::move(gathering), std::move(range));
  });
}

}  // namespace freezeframe
