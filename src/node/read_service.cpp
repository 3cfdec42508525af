#include "node/read_service.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/fail.h"
#include "gateway/live/notes.h"
#include "group/absences.h"
#include "node/instant_sums.h"
#include "node/lost_spans.h"
#include "node/timing.h"
#include "query/history.h"
#include "query/query_kinds.h"
#include "wire/message.h"
#include "wire/picture_part.h"

namespace freezeframe {
namespace {

using Outcome = ReadReply::Outcome;

// A shorter answer is simply sent again. Of the longer, so many fill every queue on their way.
constexpr std::size_t long_answer_bytes = 16 << 10;
constexpr std::size_t long_answers_max = 4096;

Duration slack_of(const Read& read) {
  return std::clamp<Duration>(read.slack, 0ms, timing::slack_max);
}

// P8. A gateway that rests between pictures leaves instants unsealed that it could have sealed. A
// read of one is not refused before it has been asked for.
Duration least_wait_for(Instant at, const Standing& replica, Now now) {
  const Instant sealable = now.wall - replica.current()->settings.lateness;
  const bool is_only_resting = at <= sealable - timing::stable_within &&
                               replica.frontier() >= sealable - timing::resting_frontier_age_max;
  return is_only_resting ? timing::sealed_on_request_within : 0ns;
}

// A crowd's instants wait for a multiple of the period, which is the same in every group.
Instant crowds_seal_for(Instant at) {
  if (at >= end_of_time - timing::crowd_batch_period) return at;
  const Duration past = (at - 1ns).time_since_epoch() % timing::crowd_batch_period + 1ns;
  return at - past + timing::crowd_batch_period;
}

// Many readers want the same live picture. Within a term it is the same, provisional or final.
Bytes shareable_form(const Query& query) {
  const auto* picture = std::get_if<PictureQuery>(&query);
  const bool whole =
      picture != nullptr && !picture->sensors && !picture->last_only && !picture->revision;
  return whole ? serialize(*picture) : Bytes();
}

std::size_t bytes_of(const QueryAnswer& answer) {
  if (const auto* picture = std::get_if<PictureAnswer>(&answer.body))
    return picture->records.size();
  Bytes copied;
  std::vector<codec::Splice> splices;
  codec::Writer writer(copied, &splices);
  writer.put(answer);
  return writer.size();
}

// A message that is too large would be dropped, and the reader would ask for it again and again.
Result<QueryAnswer> if_it_fits(Result<QueryAnswer> answer, std::size_t size) {
  if (size <= message_size_max - page_values_max) return answer;
  return fail(
      ErrorCode::usage,
      "one group's part of the answer has {} MiB: ask for fewer sensors, channels or points",
      size >> 20);
}

bool has_sensor_with_no_rate(const RangeQuery& query) {
  return std::ranges::any_of(*query.sensors, [&](SensorId sensor) {
    return step_max_for(query.steps, sensor) == any_step;
  });
}

// Those with no rate, whose absence began before the span's end and has not ended.
std::vector<SensorId> still_absent(std::span<const Stretch> absences, const RangeQuery& query) {
  std::set<SensorId> sensors;
  for (const auto& [sensor, from, to] : absences) {
    if (to == end_of_time && from < query.to && step_max_for(query.steps, sensor) == any_step)
      sensors.insert(sensor);
  }
  return {sensors.begin(), sensors.end()};
}

// A sensor's last record in its former group may be stamped past its first ones here. A reader of
// this group's class must know that, and must not need the former group to find out.
void query_with_arrivals(History& history, GroupId group, PictureQuery query,
                         History::Done<QueryAnswer> done) {
  std::vector<SensorId> sensors = *query.sensors;
  history.query(std::move(query), [&history, group, sensors = std::move(sensors),
                                   done = std::move(done)](Result<QueryAnswer> answer) mutable {
    if (!answer) return done(std::move(answer));
    history.tails(std::move(sensors), [group, answer = std::move(answer), done = std::move(done)](
                                          Result<std::vector<SensorTail>> tails) mutable {
      if (!tails) return done(fail(std::move(tails.error())));
      for (const SensorTail& tail : *tails) {
        if (const auto arrival = gateway::arrival_in(group, tail))
          answer->arrivals.push_back(*arrival);
        else if (tail.move)  // The note of its leaving has replaced that of any arrival.
          answer->arrivals.push_back({tail.sensor, group, end_of_time});
      }
      done(std::move(answer));
    });
  });
}

// Adds each absent sensor's last record as a stretch. It may be above the frontier, where no read
// would find it, and the sensor's gap begins only there.
void query_with_latest(History& history, Query query, std::vector<SensorId> absent,
                       History::Done<QueryAnswer> done) {
  if (absent.empty()) return history.query(std::move(query), std::move(done));
  history.tails(std::move(absent), [&history, query = std::move(query), done = std::move(done)](
                                       Result<std::vector<SensorTail>> tails) mutable {
    if (!tails) return done(fail(std::move(tails.error())));
    history.query(std::move(query), [tails = std::move(*tails),
                                     done = std::move(done)](Result<QueryAnswer> answer) {
      if (!answer) return done(std::move(answer));
      for (const SensorTail& tail : tails) {
        if (!tail.latest) continue;
        const Instant stamp = tail.latest->stamp.instant;
        std::get<RangeAnswer>(answer->body).stretches.push_back({tail.sensor, stamp, stamp});
      }
      done(std::move(answer));
    });
  });
}

}  // namespace

void ReadService::on_message(Peer from, ReadMessage&& message, Now now) {
  Read* read = std::get_if<Read>(&message);
  if (read == nullptr) return;
  now_ = now.steady;
  const Revision revision = logged_awaited(*read);
  const Instant past_revision =
      revision ? std::min(*revision, end_of_time - 1ns) + 1ns : Instant::min();
  const Ticket ticket{std::max(instant_needed(read->query), past_revision), from, read->id};
  if (revision) read->provisional = false;
  if (!context_.replica.verified()) {
    return refuse(ticket, ErrorCode::unavailable, "it is catching up after a restart");
  }
  if (read->reminder != 0 && std::ranges::count(long_answers_, std::pair(from, read->id)) > 0) {
    RARE_PATH("read: a long answer is not sent again");
    ReadReply receipt = reply_to(ticket, Outcome::working);
    receipt.answered_before = read->reminder;
    return send(from, std::move(receipt));
  }
  if (read->provisional || read->alone) crowd_.on_live_read(from, read->alone, now_);
  if (read->alone && ticket.at <= now.wall) {
    const bool is_frequent =
        now_ < std::exchange(unannounced_at_, now_) + timing::crowd_batch_period;
    if (is_frequent) guessed_ = crowds_seal_for(now.wall);
  }
  if (read->proxy_for != ProxyToken{}) proxy_.on_wanted(from, read->proxy_for, now_);
  if (read->wanted_epoch) context_.replica.move_to(*std::exchange(read->wanted_epoch, {}));
  if (read->subscription > 0ns) subscribe(from, *read, now);
  for (Queue* queue : queues()) {
    const auto earlier = queue->find(ticket);
    if (earlier == queue->end()) continue;
    // Messages may be reordered, so the request for more is the one that stands.
    read->provisional = read->provisional && earlier->second.read.provisional;
    if (read->notice_only && !earlier->second.read.notice_only) {
      read->notice_only = false;
      read->query = std::move(earlier->second.read.query);
    }
    unpark(*queue, earlier);
  }
  if (!answer_if_ready(ticket, *read)) park(ticket, std::move(*read), now);
}

void ReadService::on_disconnect(Peer peer, Now /*now*/) {
  turns_.forget(peer);
  std::erase_if(subscribers_, [&](const Subscriber& each) { return each.peer == peer; });
  std::erase_if(combiners_, [&](const Combiner& each) { return each.peer == peer; });
  if (!parked_bytes_of_.contains(peer)) return;
  for (Queue* queue : queues()) {
    for (auto parked = queue->begin(); parked != queue->end();) {
      parked = parked->first.peer == peer ? unpark(*queue, parked) : std::next(parked);
    }
  }
}

Uptime ReadService::on_turn(Now now) {
  now_ = now.steady;
  context_.history.set_awaited(!provisional_.empty() || !alone_.empty());
  bool more = false;
  for (Queue* queue : queues()) more = release(*queue) || more;
  if (more) return now.steady;
  if (now.steady >= next_expiry_) {
    next_expiry_ = never;
    for (Queue* queue : queues()) expire(*queue, now);
  }
  if (!alone_.empty()) hurry_for_crowd();
  if (guessed_ > context_.replica.frontier()) context_.replica.expect(guessed_);
  if (!plain_.empty()) context_.replica.hurry(plain_.begin()->first.at);
  if (!with_late_.empty()) context_.replica.await_revision(with_late_.begin()->first.at - 1ns);
  send_news(now);
  send_new_epoch();
  if (const Instant next = expected_after(beginning_of_time); next != end_of_time) {
    // A subscriber wants a batch in every `slack` anyway.
    const Instant following = subscribers_.empty() ? expected_after(next) : end_of_time;
    if (following != end_of_time) context_.replica.expect(following);
    context_.replica.expect(next);
  }
  return parked_bytes_ == 0 ? never : next_expiry_;
}

void ReadService::subscribe(Peer peer, const Read& read, Now now) {
  auto known = std::ranges::find(subscribers_, peer, &Subscriber::peer);
  if (known == subscribers_.end()) {
    if (subscribers_.size() >= subscribers_max) return;
    known = subscribers_.insert(known, {peer});
  }
  known->until = now.steady + std::min(read.subscription, timing::subscription_max);
  known->slack = slack_of(read);
}

void ReadService::send_news(Now now) {
  std::erase_if(subscribers_, [&](const Subscriber& each) { return now.steady >= each.until; });
  for (Subscriber& subscriber : subscribers_) {
    std::optional<Row> row = context_.replica.provisional_row(subscriber.told + 1ns);
    if (!row) continue;
    const Instant told = std::exchange(subscriber.told, row->sealed);
    const Instant after = told > beginning_of_time ? told : context_.replica.frontier();
    send_row(subscriber.peer, std::move(*row), after);
  }
}

void ReadService::note_combiner(Peer peer, const Row& told) {
  auto known = std::ranges::find(combiners_, peer, &Combiner::peer);
  if (known == combiners_.end()) {
    if (combiners_.size() >= subscribers_max) return;
    known = combiners_.insert(known, {peer});
  }
  *known = {peer, now_ + timing::combining_lasts, told};
}

// Rows of different epochs are never combined, and a new one is in force only once its members have
// each other's marks. So a reader who may still be waiting gets the rows that show that.
void ReadService::send_new_epoch() {
  std::erase_if(combiners_, [&](const Combiner& each) { return now_ >= each.until; });
  if (combiners_.empty()) return;
  const Row* row = context_.replica.row();
  if (row == nullptr) return;
  const bool settling = !context_.replica.epoch_in_force();
  for (Combiner& combiner : combiners_) {
    const bool holds_more = !std::ranges::equal(row->entries, combiner.told.entries, {},
                                                &Row::Entry::held, &Row::Entry::held);
    if (row->epoch == combiner.told.epoch && !(holds_more && (settling || was_settling_))) continue;
    combiner.told = *row;
    send_row(combiner.peer, *row, context_.replica.frontier());
  }
  was_settling_ = settling;
}

std::optional<std::vector<RunningSum>> ReadService::sums_for(const Row& row, Instant after,
                                                             Instant through) const {
  const Config* config = context_.replica.current();
  if (config == nullptr || config->term != row.epoch.term) return std::vector<RunningSum>();
  return instant_sums(context_.history, *config, after, through);
}

void ReadService::send_row(Peer to, Row row, Instant after) {
  ReadReply news = reply_to({}, Outcome::news);
  news.sums = sums_for(row, after, row.sealed);
  news.row = std::move(row);
  send(to, std::move(news));
}

// An instant that several wait for is worth a batch of its own.
void ReadService::hurry_for_crowd() {
  const Row* row = context_.replica.row();
  if (row == nullptr) return;
  if (const Instant first = alone_.begin()->first.at; first <= row->sealed)
    context_.replica.hurry(first);
  const auto next = alone_.lower_bound({row->sealed + 1ns});
  if (next == alone_.end()) return;
  const Instant at = next->first.at;
  const bool is_shared = std::next(next) != alone_.end() && std::next(next)->first.at == at;
  context_.replica.expect(is_shared ? at : crowds_seal_for(at));
}

// The seal that should follow `sealed`, for the sake of provisional reads.
Instant ReadService::expected_after(Instant sealed) const {
  Instant expected = end_of_time;
  for (const Subscriber& subscriber : subscribers_) {
    if (subscriber.told == beginning_of_time) continue;
    expected = std::min(expected, subscriber.told + subscriber.slack);
  }
  for (const auto& [ticket, parked] : provisional_) {
    if (ticket.at >= expected) break;
    if (ticket.at > sealed && !parked.read.others_hurry)
      expected = std::min(expected, ticket.at + slack_of(parked.read));
  }
  return expected;
}

// Refuses the read if not.
bool ReadService::has_revision(const Ticket& ticket, Instant revision) {
  const std::optional<Instant> first = context_.replica.current()->revisions_from;
  if (!first) {
    refuse(ticket, ErrorCode::unavailable, "late records can be read once every node is upgraded");
  } else if (revision < *first) {
    refuse(ticket, ErrorCode::expired,
           fmt::format("revisions start at @{}, when its nodes were upgraded",
                       first->time_since_epoch().count()));
  }
  return first && revision >= *first;
}

// The instant of logging time that must be final, if any.
Revision ReadService::logged_awaited(const Read& read) const {
  const auto* late = std::get_if<LateQuery>(&read.query);
  if (late == nullptr) return revision_of(read.query);
  const auto own = std::ranges::find(late->awaited, context_.group, &LateQuery::Logged::group);
  return own != late->awaited.end() ? Revision(own->through) : std::nullopt;
}

ReadService::Queue& ReadService::queue_for(const Read& read) {
  if (logged_awaited(read)) return with_late_;
  if (read.provisional) return provisional_;
  return read.alone ? alone_ : plain_;
}

bool ReadService::answer_if_ready(const Ticket& ticket, Read& read) {
  const Standing& replica = context_.replica;
  if (!replica.verified()) return false;
  if (std::optional<std::string> why = why_lost(read.query, *replica.current())) {
    refuse(ticket, ErrorCode::lost, std::move(*why));
    return true;
  }
  const Revision revision = revision_of(read.query);
  const bool final =
      ticket.at <= (logged_awaited(read) ? replica.late_frontier() : replica.frontier());
  if (revision && !has_revision(ticket, *revision)) return true;
  if (!final && !read.provisional) return false;
  std::optional<Row> row = replica.provisional_row(ticket.at);
  if (!final && !row) return false;

  ReadReply reply = reply_to(ticket, final ? Outcome::final : Outcome::provisional);
  if (row && read.provisional) note_combiner(ticket.peer, *row);
  if (row)
    reply.sums = sums_for(
        *row, read.alone || ticket.at == Instant::min() ? ticket.at : ticket.at - 1ns, ticket.at);
  reply.row = std::move(row);
  const std::vector<GroupId>& groups = replica.current()->settings.groups;
  if (groups.size() > read.groups_known && groups.front() == context_.group) reply.groups = groups;
  if (read.notice_only) {
    send(ticket.peer, std::move(reply));
  } else {
    run_query(ticket, read, std::move(reply));
  }
  return true;
}

void ReadService::run_query(const Ticket& ticket, Read& read, ReadReply reply) {
  CHECK(reply.outcome == Outcome::final || reply.row, "D4: a provisional answer brings its row");
  Bytes shareable = shareable_form(read.query);
  if (!shareable.empty() && shareable == last_.query && reply.term == last_.term &&
      now_ < last_.until) {
    RARE_PATH("read: a picture that was just built for another");
    reply.answer = last_.answer;
    const Settings& settings = context_.replica.current()->settings;
    reply.answer->labels_version = settings.labels_version;
    reply.answer->omissions_version = settings.omissions_version;
    return send_answer(ticket.peer, std::move(reply), read.alone, last_.bytes);
  }
  const std::pair job(ticket, reply.outcome);
  const std::size_t bytes = bytes_in(read.query);
  if (running_bytes_ > 0 && running_bytes_ + bytes > running_bytes_max && !running_.contains(job)) {
    return refuse(ticket, ErrorCode::overloaded, "too many large reads are waiting for the disk");
  }
  const auto* scan = std::get_if<RangeQuery>(&read.query);
  const bool waits_its_turn = scan != nullptr && scan->after && !scan->is_of_a_feed &&
                              !is_node(ticket.peer) && !running_.contains(job) &&
                              !turns_.admits(ticket.peer, now_);
  if (!waits_its_turn && running_.insert(job).second) {
    running_bytes_ += bytes;
    const std::uint64_t labels = context_.replica.current()->settings.labels_version;
    const std::uint64_t omissions = context_.replica.current()->settings.omissions_version;
    const Revision first = least_revision_for(read.query, *context_.replica.current());
    RangeAnswer beside;  // What is known without a search of the history.
    std::vector<SensorId> absent;
    if (scan != nullptr && !scan->steps.empty() && scan->sensors && !scan->after) {
      beside.absences = protocol::absences_for(*context_.replica.current(), *scan);
      beside.until_record = protocol::absences_for(*context_.replica.current(), *scan, true);
      absent = still_absent(beside.absences, *scan);
      if (has_sensor_with_no_rate(*scan))
        beside.absences_unknown = context_.replica.current()->absences_unknown;
    }
    if (scan != nullptr && scan->lists_expired)
      beside.expired = context_.history.missing_of({beginning_of_time, end_of_time}, false);
    const auto* picture = std::get_if<PictureQuery>(&read.query);
    const bool may_compress = picture != nullptr && picture->may_compress;
    const Hold span = storage::span_of(read.query);
    const bool with_late_view = revision_of(read.query).has_value();
    auto done = [this, span, with_late_view, job, bytes, may_compress, labels, omissions, first,
                 lost = context_.replica.current()->settings.lost, shareable = std::move(shareable),
                 beside = std::move(beside), is_piece = scan != nullptr && scan->is_piece,
                 alone = read.alone, reply = std::move(reply)](Result<QueryAnswer> answer) mutable {
      running_.erase(job);
      running_bytes_ -= bytes;
      const std::size_t size = answer ? bytes_of(*answer) : 0;
      answer = if_it_fits(std::move(answer), size);
      if (!answer && answer.error().code == ErrorCode::expired) {
        const Result<> sure = context_.replica.check_has_expired(
            context_.history.missing_of(span, with_late_view), now_);
        if (!sure) answer = fail(sure.error());
      }
      if (!answer) return refuse(job.first, answer.error().code, std::move(answer.error().message));
      if (may_compress) compress(std::get<PictureAnswer>(answer->body));
      answer->labels_version = labels;
      answer->omissions_version = omissions;
      if (answer->revision) answer->revision = std::max(answer->revision, first);
      for (const Hold& span : lost) {
        if (answer->revision > span.from && answer->revision <= span.to)
          answer->revision = span.to + 1ns;
      }
      if (!shareable.empty())
        last_ = {std::move(shareable), reply.term, now_ + timing::combining_lasts, *answer, size};
      if (auto* page = std::get_if<RangeAnswer>(&answer->body)) {
        page->absences = std::move(beside.absences);
        page->until_record = std::move(beside.until_record);
        page->absences_unknown = std::move(beside.absences_unknown);
        page->expired = std::move(beside.expired);
        turns_.on_page_sent(job.first.peer, !page->next && !is_piece, now_);
      }
      reply.answer = std::move(*answer);
      send_answer(job.first.peer, std::move(reply), alone, size);
    };
    if (auto* asked = std::get_if<PictureQuery>(&read.query);
        asked != nullptr && asked->lists_arrivals && asked->sensors) {
      query_with_arrivals(context_.history, context_.group, std::move(*asked), std::move(done));
    } else {
      query_with_latest(context_.history, std::move(read.query), std::move(absent),
                        std::move(done));
    }
  }
  if (!waits_its_turn && !running_.contains(job)) return;
  ReadReply working = reply_to(ticket, Outcome::working);
  working.progress = context_.history.progress() + (waits_its_turn ? turns_.progress() : 0);
  send(ticket.peer, std::move(working));
}

void ReadService::park(const Ticket& ticket, Read&& read, Now now) {
  const std::size_t bytes = sizeof(Queue::value_type) + bytes_in(read.query);
  const auto of_peer = parked_bytes_of_.find(ticket.peer);
  if (parked_bytes_ + bytes > parked_bytes_max ||
      (of_peer != parked_bytes_of_.end() && of_peer->second + bytes > parked_bytes_per_peer_max)) {
    RARE_PATH("read: too many parked");
    return refuse(ticket, ErrorCode::overloaded, "too many reads are waiting");
  }
  parked_bytes_ += bytes;
  parked_bytes_of_[ticket.peer] += bytes;

  // The fast path costs one message each way, so it gets no receipt.
  const Uptime until =
      now.steady + std::clamp(read.wait, least_wait_for(ticket.at, context_.replica, now),
                              timing::parked_read_lasts);
  if (until > now.steady && ((!read.provisional && !read.alone) || read.repeated)) {
    send(ticket.peer, reply_to(ticket, Outcome::parked));
  }
  next_expiry_ = std::min(next_expiry_, until);
  Queue& queue = queue_for(read);
  const bool is_new = queue.emplace(ticket, Parked{std::move(read), until, bytes}).second;
  CHECK(is_new, "a repeated read takes the place of the one that was parked");
}

ReadService::Queue::iterator ReadService::unpark(Queue& queue, Queue::iterator parked) {
  const auto of_peer = parked_bytes_of_.find(parked->first.peer);
  CHECK(of_peer != parked_bytes_of_.end(), "a parked read counts against its peer");
  parked_bytes_ -= parked->second.bytes;
  of_peer->second -= parked->second.bytes;
  if (of_peer->second == 0) parked_bytes_of_.erase(of_peer);
  return queue.erase(parked);
}

// Returns whether more may be due.
bool ReadService::release(Queue& queue) {
  for (std::size_t released = 0; released < releases_per_turn_max; ++released) {
    if (queue.empty() || !answer_if_ready(queue.begin()->first, queue.begin()->second.read)) {
      return false;
    }
    unpark(queue, queue.begin());
  }
  return true;
}

void ReadService::expire(Queue& queue, Now now) {
  for (auto parked = queue.begin(); parked != queue.end();) {
    if (parked->second.until > now.steady) {
      next_expiry_ = std::min(next_expiry_, parked->second.until);
      ++parked;
    } else {
      refuse(parked->first, ErrorCode::unstable, "");
      parked = unpark(queue, parked);
    }
  }
}

ReadReply ReadService::reply_to(const Ticket& ticket, Outcome outcome) const {
  ReadReply reply{ticket.id, outcome};
  reply.crowded = crowd_.is_there(now_);
  reply.has_room = crowd_.fits_one_replica(now_);
  if (context_.replica.verified()) {
    const Config& config = *context_.replica.current();
    reply.frontier = context_.replica.frontier();
    reply.term = config.term;
    reply.roster = config.roster;
    reply.next_roster = config.next_roster;
  }
  return reply;
}

void ReadService::refuse(const Ticket& ticket, ErrorCode code, std::string why) {
  ReadReply reply = reply_to(ticket, Outcome::refused);
  reply.error = Error{code, std::move(why)};
  send(ticket.peer, std::move(reply));
}

// V7. Any two of the members must be a majority of a committed config.
bool ReadService::may_give_proxy(const Epoch& epoch) const {
  const Config* config = context_.replica.current();
  return config != nullptr && config->term == epoch.term && config->next_roster.empty() &&
         config->roster.size() == 3 && epoch.view.members.size() == 3 &&
         context_.replica.follows_askers();
}

void ReadService::send_answer(Peer to, ReadReply&& reply, bool alone, std::size_t bytes) {
  if (bytes >= long_answer_bytes) long_answers_.emplace_back(to, reply.id);
  if (long_answers_.size() > long_answers_max) long_answers_.pop_front();
  const auto* picture = std::get_if<PictureAnswer>(&reply.answer->body);
  if (alone) crowd_.on_answer(picture != nullptr ? picture->records.size() : 0, now_);
  send(to, std::move(reply));
}

void ReadService::send(Peer to, ReadReply&& reply) {
  if (reply.row && may_give_proxy(reply.row->epoch))
    reply.proxy = proxy_.give(to, reply.row->epoch);
  context_.network.send(to, {context_.group, ReadMessage(std::move(reply))});
}

}  // namespace freezeframe
