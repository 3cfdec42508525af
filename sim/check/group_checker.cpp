#include "check/group_checker.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "world/describe.h"
#include "world/world.h"

namespace freezeframe::sim {

void GroupChecker::on_sent(std::optional<NodeId> sender, const Message& message) {
  if (const auto* news = std::get_if<CauseNews>(std::get_if<KeyMessage>(&message.body));
      news && sender) {
    for (const CauseNews::Synced& cause : news->synced) on_synced(*sender, cause);
  }
  if (const auto* body = std::get_if<GroupMessage>(&message.body)) on_group_message(sender, *body);
  const auto* reply = std::get_if<ReadReply>(std::get_if<ReadMessage>(&message.body));
  if (reply != nullptr && reply->row) on_row(*reply->row);
  if (reply == nullptr || reply->proxy == ProxyToken{}) return;
  const Config& config = configs_.at(reply->row->epoch.term);
  for (const auto& [stream, count] : proxies_.on_proxy(*reply->row, reply->proxy, config))
    deliver(stream, count);
}

void GroupChecker::on_group_message(std::optional<NodeId> sender, const GroupMessage& message) {
  if (const auto* append = std::get_if<Append>(&message)) {
    on_batch(append->batch);
  } else if (const auto* update = std::get_if<RowUpdate>(&message)) {
    const Row& row = update->row;
    if (sender != row.from && update->only_own) {
      const std::map<NodeId, Row>& rows = rows_[row.epoch];
      const Row::Entry& own = row.entries.at(0);
      REQUIRE(rows.contains(row.from) && rows.at(row.from).held(own.stream) >= own.held,
              "a count is passed on that {} never sent", show(row.from));
      return;
    }
    if (sender != row.from) {
      const auto covers = [](const Row::Entry& sent, const Row::Entry& relayed) {
        return sent.stream == relayed.stream && sent.mark == relayed.mark &&
               sent.held >= relayed.held;
      };
      const std::map<NodeId, Row>& rows = rows_[row.epoch];
      REQUIRE(rows.contains(row.from) &&
                  std::ranges::equal(rows.at(row.from).entries, row.entries, covers),
              "a row is passed on that {} never sent", show(row.from));
      return;
    }
    REQUIRE(row.epoch.term >= pledges_[row.from].promised,
            "T2: {} is active in {} after promising {}", show(row.from), show(row.epoch.term),
            show(pledges_[row.from].promised));
    on_row(update->only_own ? made_whole(row) : row);
  } else if (const auto* report = std::get_if<Report>(&message); report != nullptr && sender) {
    on_report(*sender, *report);
  } else if (const auto* amend = std::get_if<Amend>(&message);
             amend != nullptr && amend->settings) {
    asked_for_.try_emplace(serialize(*amend->settings), *amend->settings);
  } else if (const auto* install = std::get_if<Install>(&message)) {
    on_config(install->config);
  } else if (const auto* committed = std::get_if<Committed>(&message)) {
    on_committed(committed->config);
  }
}

void GroupChecker::on_batch(const Batch& batch) {
  std::vector<Batch>& sent = accounts_[batch.stream].sent;
  if (batch.number == sent.size() + 1) sent.push_back(batch);
  REQUIRE(batch.number <= sent.size() && sent[batch.number - 1].checksum == batch.checksum,
          "batch {} of stream {} has two contents", batch.number, raw(batch.stream));
}

Row GroupChecker::made_whole(const Row& part) {
  const std::map<NodeId, Row>& rows = rows_[part.epoch];
  REQUIRE(rows.contains(part.from), "{} sent part of a row before the whole", show(part.from));
  Row whole = rows.at(part.from);
  for (Row::Entry& entry : whole.entries)
    entry.held = std::max(entry.held, part.held(entry.stream));
  return whole;
}

void GroupChecker::on_row(const Row& row) {
  std::map<NodeId, Row>& rows = rows_[row.epoch];
  Row& known = rows.try_emplace(row.from, row).first->second;
  for (std::size_t i = 0; i < row.entries.size(); ++i) {
    const Row::Entry& entry = row.entries[i];
    known.entries.at(i).held = std::max(known.entries.at(i).held, entry.held);
    std::uint64_t& pledged = pledges_[row.from].held[entry.stream];
    pledged = std::max(pledged, entry.held);
  }
  deliver_by_members(row);
  deliver_by_majority(row);
}

// K2 over again.
void GroupChecker::on_synced(NodeId node, const CauseNews::Synced& cause) {
  REQUIRE(cause.term >= pledges_[node].promised, "T2: {} reports a cause after promising {}",
          show(node), show(pledges_[node].promised));
  std::uint64_t& pledged = pledges_[node].held[cause.batch.stream];
  pledged = std::max(pledged, cause.batch.number);
  std::set<NodeId>& reporters = reporters_[{cause.term, cause.key}];
  reporters.insert(node);
  if (!committed_.contains(cause.term) ||
      !configs_.at(cause.term).is_majority(Nodes(reporters.begin(), reporters.end()))) {
    return;
  }
  Account& account = accounts_[cause.batch.stream];
  account.assured = std::max(account.assured, cause.batch.number);
  REQUIRE(account.assured <= account.end.value_or(UINT64_MAX),
          "P5: {} is reported past its stream's end", show(cause.key));
  BatchContent content;
  REQUIRE(decode_batch(account.sent.at(cause.batch.number - 1), content),
          "a batch that does not decode is reported");
  for (std::size_t row = 0; row < content.saved.size(); ++row) {
    if (content.saved[row].key == cause.key) truth_.assured[cause.key] = content.saved[row].stamp;
  }
}

// D4 and D5 over again, so that an ack is not checked by the code that gave it.
void GroupChecker::deliver_by_members(const Row& row) {
  std::map<NodeId, Row>& rows = rows_[row.epoch];
  const Nodes& members = row.epoch.view.members;
  if (!std::ranges::all_of(members, [&](NodeId node) { return rows.contains(node); })) return;
  boost::container::small_vector<std::uint64_t, 4> least(row.entries.size(), UINT64_MAX);
  for (std::size_t i = 0; i < least.size(); ++i) {
    std::uint64_t mark = 0;
    for (const NodeId member : members) {
      least[i] = std::min(least[i], rows[member].entries.at(i).held);
      mark = std::max(mark, rows[member].entries.at(i).mark);
    }
    if (least[i] < mark) return;
  }
  if (const auto config = configs_.find(row.epoch.term); config != configs_.end()) {
    REQUIRE(config->second.is_majority(members), "P1: members {} are no majority", show(members));
    on_committed(config->second);
  }
  epoch_ = std::max(epoch_, row.epoch);
  for (std::size_t i = 0; i < least.size(); ++i) allow_acks(row.entries[i].stream, least[i]);
}

// D8 over again.
void GroupChecker::deliver_by_majority(const Row& row) {
  const auto config = configs_.find(row.epoch.term);
  if (config == configs_.end() || !config->second.settings.majority_frontier) return;
  for (const Row::Entry& entry : row.entries) {
    std::map<NodeId, std::uint64_t>& shown = shown_[{row.epoch.term, entry.stream}];
    shown[row.from] = std::max(shown[row.from], entry.held);
    if (!committed_.contains(row.epoch.term)) continue;
    for (const auto& [candidate, count] : shown) {
      Nodes holders;
      for (const auto& [node, held] : shown) {
        if (held >= count) holders.push_back(node);
      }
      if (config->second.is_majority(holders)) deliver(entry.stream, count);
    }
  }
}

void GroupChecker::allow_acks(StreamId stream, std::uint64_t count) {
  deliver(stream, count);
  accounts_[stream].on_members = std::max(accounts_[stream].on_members, count);
}

void GroupChecker::on_report(NodeId node, const Report& report) {
  Pledge& pledge = pledges_[node];
  pledge.promised = std::max(pledge.promised, report.term);
}

void GroupChecker::on_config(const Config& config) {
  const auto [known, added] = configs_.try_emplace(config.term, config);
  REQUIRE(added || serialize(known->second) == serialize(config), "T4: two configs: {} and {}",
          show(known->second), show(config));
}

void GroupChecker::on_committed(const Config& config) {
  if (config.term == Term() || !committed_.insert(config.term).second) return;
  on_config(config);
  if (can_lose_records_ && !config.shares_branch(latest_)) {
    if (config.term < latest_.term) return;
    on_new_branch(config);
  }
  if (config.term > latest_.term) latest_ = config;
  auto& [settings, began] =
      settings_.try_emplace(config.settings.version, config.settings, config.bound).first->second;
  began = std::min(began, config.bound);
  for (const Stream& stream : config.streams) {
    Account& account = accounts_[stream.id];
    account.is_clock = stream.slot == clock_slot;
    if (stream.closed) {
      REQUIRE(account.end.value_or(stream.cut.count) == stream.cut.count,
              "P3: stream {} has a second end in {}", raw(stream.id), show(config));
      REQUIRE(stream.cut.count >= account.delivered,
              "P2: {} ends stream {} before delivered batch {}", show(config), raw(stream.id),
              account.delivered);
      REQUIRE(stream.cut.count >= account.assured, "P5: {} ends stream {} before a reported cause",
              show(config), raw(stream.id));
      account.end = stream.cut.count;
    }
    allow_acks(stream.id, stream.cut.count);
  }
}

// P3 across a forced recovery. The delivered batches become those of the new branch's cuts, and
// every answer that this changes must be one that the config marks as lost. All other checks then
// go on as before.
void GroupChecker::on_new_branch(const Config& config) {
  if (!can_lose_records_) return;
  bool changes = false;
  for (auto& [id, account] : accounts_) {
    const Stream* stream = config.find(id);
    const bool is_forgotten = stream == nullptr && account.end && account.delivered > 0 &&
                              !account.is_clock &&
                              account.sent[account.delivered - 1].seal < config.forgotten;
    if (account.is_clock || is_forgotten || (stream != nullptr && stream->slot == clock_slot))
      continue;
    const std::uint64_t kept = stream != nullptr ? stream->cut.count : 0;
    // A stream that stays open loses nothing, and what its cut adds is checked as ever.
    if (stream != nullptr && !stream->closed && kept >= account.delivered && !account.end) continue;
    Instant logged = beginning_of_time;
    for (std::uint64_t count = 0; count < std::max(kept, account.delivered); ++count) {
      const Batch& batch = account.sent.at(count);
      logged = std::max({logged, batch.seal, batch.greatest});
      if (count >= std::min(kept, account.delivered))
        require_marked(batch, logged, count < account.delivered, config);
    }
    account.end.reset();
    account.assured = std::min(account.assured, kept);
    changes |= std::exchange(account.delivered, kept) != kept;
  }
  if (!changes) return;
  RARE_PATH("sim: a forced recovery changes the delivered batches");
  truth_.clear();
  for (auto& [id, account] : accounts_) {
    account.reach = beginning_of_time;
    for (std::uint64_t count = 0; count < account.delivered && !account.is_clock; ++count) {
      const Batch& batch = account.sent[count];
      BatchContent content;
      REQUIRE(decode_batch(batch, content), "a batch that does not decode is delivered");
      account.reach = std::max({account.reach, batch.seal, batch.greatest});
      truth_.add(group_, id, account.reach, content);
    }
  }
}

void GroupChecker::require_marked(const Batch& batch, Instant logged, bool was_delivered,
                                  const Config& config) const {
  BatchContent content;
  REQUIRE(decode_batch(batch, content), "a batch that does not decode is cut");
  // A record is in every answer from its stamp on, and a saved one is lost even if none was given.
  const auto is_marked = [&](Instant first, Instant last_given, auto start_of) {
    if (!was_delivered && first > last_given) return true;
    return std::ranges::any_of(config.given_up, [&](const GivenUp& span) {
      return span.*start_of < first && std::max(first, last_given) <= span.through;
    });
  };
  for (const Instant stamp : content.saved.stamp) {
    REQUIRE(is_marked(stamp, stable_, &GivenUp::after),
            "P3: a forced recovery changes the answers from {} on, though {} was stable, and does "
            "not mark them: {}",
            show(stamp), show(stable_), show(config));
  }
  REQUIRE(
      content.rejected.empty() || is_marked(logged, late_stable_ - 1ns, &GivenUp::revisions_after),
      "P3: a forced recovery changes the revisions from {} on, and does not mark them: {}",
      show(logged), show(config));
}

bool GroupChecker::has_given_up(Instant from, Instant to) const {
  return std::ranges::any_of(latest_.given_up, [&](const GivenUp& span) {
    return span.after < to && (from < span.through || to <= span.through);
  });
}

void GroupChecker::deliver(StreamId stream, std::uint64_t count) {
  Account& account = accounts_[stream];
  if (count <= account.delivered) return;
  REQUIRE(count <= account.end.value_or(count),
          "P4: batch {} of stream {} is delivered past its end", count, raw(stream));
  if (account.is_clock) account.delivered = count;
  for (BatchContent content; account.delivered < count; ++account.delivered) {
    REQUIRE(account.delivered < account.sent.size(), "batch {} of stream {} was never sent", count,
            raw(stream));
    const Batch& batch = account.sent[account.delivered];
    REQUIRE(batch.least > stable_ || batch.least == end_of_time,
            "P7: batch {} of stream {} adds a record at {}, but {} was stable", batch.number,
            raw(stream), show(batch.least), show(stable_));
    REQUIRE(decode_batch(batch, content), "a batch that does not decode is delivered");
    account.reach = std::max({account.reach, batch.seal, batch.greatest});
    REQUIRE(content.rejected.empty() || account.reach >= late_stable_,
            "batch {} of stream {} is logged at {}, but revisions were final up to {}",
            batch.number, raw(stream), show(account.reach), show(late_stable_));
    // A record that the frontier has passed is `future` if it came so, and otherwise `late`.
    const auto is_passed = [](Verdict reason) {
      return reason == Verdict::late || reason == Verdict::future;
    };
    REQUIRE(!batch.side ||
                (content.is_only_rejections() && std::ranges::all_of(content.reasons, is_passed)),
            "side stream {} decides what only a sensor's writer may", raw(stream));
    truth_.add(group_, stream, account.reach, content);
  }
}

void GroupChecker::on_acked(StreamId stream, std::uint64_t number) {
  ++acks_;
  REQUIRE(number <= accounts_[stream].on_members,
          "P1: batch {} of stream {} is acked before all members hold it", number, raw(stream));
}

// A replica also counts its own row, which it may not have sent to anyone. So its word is taken,
// and held against all that happens later.
void GroupChecker::on_turn_of(NodeId node, const Standing& replica) {
  if (!contains(latest_.roster, node)) pledges_.erase(node);  // It may wipe itself.
  const Config* current = replica.current();
  if (current == nullptr) return;
  on_committed(*current);
  for (const Stream& stream : current->streams) {
    if (!stream.closed) deliver(stream.id, replica.delivered(stream.id));
  }
  stable_since_.try_emplace(std::max(replica.frontier(), stable_), now_);
  if (!replica.verified()) return;
  // A search for keys covers only what the replica counts as delivered.
  for (const Stream& stream : current->streams) {
    if (!stream.holds_frontier() || stream.slot == clock_slot) continue;
    const std::uint64_t count = replica.delivered(stream.id);
    const Instant seal = count > 0 ? accounts_[stream.id].sent[count - 1].seal : stream.floor;
    REQUIRE(replica.frontier() <= std::max(seal, current->bound),
            "D6: {}'s frontier is {}, but it has delivered stream {} only to {}", show(node),
            show(replica.frontier()), raw(stream.id), show(seal));
  }
  stable_ = std::max(stable_, replica.frontier());
  late_stable_ = std::max(late_stable_, replica.late_frontier());
}

void GroupChecker::on_restart_of(NodeId node, const Store& store) const {
  const auto pledge = pledges_.find(node);
  if (pledge == pledges_.end() || !contains(latest_.roster, node)) return;
  for (const auto& [stream, count] : pledge->second.held) {
    const Stream* known = latest_.find(stream);
    if (known == nullptr) continue;
    const std::uint64_t owed = known->closed ? std::min(count, known->cut.count) : count;
    REQUIRE(store.held(stream).count >= owed,
            "P1: {} said it held {} batches of stream {}, and restarts with {}", show(node), owed,
            raw(stream), store.held(stream).count);
  }
}

void GroupChecker::on_time(Instant now) { now_ = now; }

Instant GroupChecker::reach() const {
  Instant reach = stable_;
  for (const auto& [stream, account] : accounts_) reach = std::max(reach, account.reach);
  return reach;
}

Instant GroupChecker::sealed() const {
  Instant least = end_of_time;
  for (const Stream& stream : latest_.streams) {
    if (stream.closed || stream.side || stream.slot == clock_slot) continue;
    least = std::min(least, seal_of(stream));
  }
  return least;
}

Instant GroupChecker::seal_of(const Stream& stream) const {
  const Account& account = accounts_.at(stream.id);
  return account.delivered > 0 ? account.sent[account.delivered - 1].seal : stream.floor;
}

// Only what has been stable for the retention, in true time, may go. No process's clock counts.
bool GroupChecker::may_have_expired(Instant from, Instant to) const {
  const auto reached = stable_since_.upper_bound(from);
  if (reached == stable_since_.end()) return false;
  const auto lets_go = [&](const Settings& settings) {
    const auto keeps = [&](const Hold& hold) { return hold.from <= from && to <= hold.to; };
    return settings.retention && now_ - reached->second >= *settings.retention &&
           std::ranges::none_of(settings.holds, keeps);
  };
  // Only a full disk deletes by settings that have not committed, or any more by those that have
  // ended (E2).
  if (short_of_room_ &&
      std::ranges::any_of(asked_for_, lets_go, [](const auto& each) { return each.second; }))
    return true;
  return std::ranges::any_of(settings_, [&](const auto& entry) {
    const Settings& settings = entry.second.first;
    const auto next = settings_.upper_bound(entry.first);
    return lets_go(settings) && (next == settings_.end() || short_of_room_ ||
                                 from + *settings.retention < next->second.second);
  });
}

}  // namespace freezeframe::sim
