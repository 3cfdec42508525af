#include "fake_cluster.h"

#include <numeric>

#include "wire/records_encoding.h"

namespace freezeframe::reads {
namespace {

bool selected(const Selection& sensors, SensorId sensor) {
  return !sensors || std::ranges::binary_search(*sensors, sensor);
}

Records picture_of(const Records& all, const PictureQuery& query) {
  std::map<SensorId, std::size_t> latest;
  for (std::size_t row = 0; row < all.size(); ++row) {
    if (all.stamp[row] > query.at || !selected(query.sensors, all.sensor[row])) continue;
    std::size_t& best = latest.try_emplace(all.sensor[row], row).first->second;
    if (all.rank(row) > all.rank(best)) best = row;
  }
  Records picture;
  for (const auto& [sensor, row] : latest) picture.push_back(all[row]);
  return picture;
}

Records range_of(const Records& all, const RangeQuery& query) {
  std::map<RangePosition, std::size_t> ordered;
  for (std::size_t row = 0; row < all.size(); ++row) {
    if (all.stamp[row] > query.from && all.stamp[row] <= query.to &&
        selected(query.sensors, all.sensor[row]) && query.after < position_of(all, row)) {
      ordered[position_of(all, row)] = row;
    }
  }
  Records range;
  for (const auto& [position, row] : ordered) {
    if (range.size() < query.records_max) range.push_back(all[row]);
  }
  return range;
}

Nodes collector_ids(std::uint32_t count) {
  Nodes ids;
  while (ids.size() < count) ids.push_back(collector_id(ids.size()));
  return ids;
}

}  // namespace

FakeCluster::FakeCluster(std::uint32_t groups, std::uint32_t collectors)
    : reader_(
          *this, 0,
          [this](Placement& placement) {
            for (std::uint32_t id = 0; id < groups_.size(); ++id) {
              placement.add_group(GroupId{id}, groups_[id].roster);
            }
          },
          {}, collector_ids(collectors)) {
  for (const NodeId id : collector_ids(collectors)) collectors_.emplace_back(*this, id);
  for (std::uint32_t id = 0; id < groups; ++id) {
    add_group();
    reader_.add_group(GroupId{id}, groups_[id].roster);
  }
}

GroupId FakeCluster::add_group() {
  const auto first = static_cast<std::uint32_t>(nodes_.size());
  const Nodes roster{NodeId{first}, NodeId{first + 1}, NodeId{first + 2}};
  nodes_.resize(first + 3, {.epoch = {Term{1}, {0, roster}}});
  groups_.push_back({roster});
  groups_[0].listed.push_back(GroupId{first / 3});
  return groups_[0].listed.back();
}

void FakeCluster::add(std::uint32_t group, std::uint32_t sensor, std::uint64_t seq, Instant stamp,
                      std::size_t channels) {
  const Layout layout(channels, field_of(ChannelType::int64));
  Bytes values(size_of(layout));
  for (std::size_t at = 0; at < values.size(); at += sizeof seq) store(&values[at], seq);
  groups_.at(group).records.push_back(
      {{SensorId{sensor}, 1, seq}, {stamp}, {}, 0, &layout, values});
}

void FakeCluster::CollectorHost::send(Peer to, const Message& message) {
  const auto* share = std::get_if<ShareReply>(&std::get<ReadMessage>(message.body));
  cluster.shares_sent += share != nullptr && !share->answers.empty() ? 1 : 0;
  if (!is_node(to)) return cluster.letters_.push_back({peer_of(id), &cluster.reader_, message});
  if (!cut_off_from_nodes) cluster.take_request(&collector, to, message);
}

void FakeCluster::send(Peer to, const Message& message) {
  if (is_collector(node_of(to))) {
    return letters_.push_back(
        {client_peer(0), &collector(number_of(node_of(to))).collector, message});
  }
  ++requests_by_reader;
  if (request_takes == 0ns) return take_request(&reader_, to, message);
  requests_.emplace_back(now_.steady + request_takes, to, message);
}

bool FakeCluster::is_paused(const Machine* machine) const {
  return std::ranges::any_of(collectors_, [machine](const CollectorHost& host) {
    return &host.collector == machine && host.paused;
  });
}

void FakeCluster::take_request(Machine* from, Peer to, const Message& message) {
  Replica& replica = node(raw(node_of(to)));
  ++replica.requests;
  replica.bursts += std::exchange(replica.last_request, now_.steady) != now_.steady ? 1 : 0;
  if (replica.drop_next > 0) {
    --replica.drop_next;
    return;
  }
  const Read& read = std::get<Read>(std::get<ReadMessage>(message.body));
  if (replica.takes_subscriptions && read.subscription > 0ns) {
    replica.subscribed_until = now_.steady + read.subscription;
  }
  if (replica.takes_views && read.wanted_epoch && replica.epoch < *read.wanted_epoch) {
    replica.epoch = *read.wanted_epoch;
  }
  if (replica.each_try_takes > 0ns && replica.parked.empty())
    replica.works_until = now_.steady + replica.each_try_takes;
  std::erase_if(replica.parked, [&](const auto& parked) {
    return std::get<Read>(parked).id == read.id && std::get<Machine*>(parked) == from;
  });
  replica.parked.emplace_back(read, now_.steady + read.wait, from);
  if (!replica.paused && !replica.refusal && instant_needed(read.query) > replica.frontier &&
      read.wait > 0s && !read.provisional && !read.alone) {
    const ReadReply parked{read.id, ReadReply::Outcome::parked};
    letters_.push_back({to, from, {message.group, ReadMessage(parked)}});
  }
  if (!replica.paused && now_.steady < replica.works_until && !read.notice_only) {
    const ReadReply working{.id = read.id,
                            .outcome = ReadReply::Outcome::working,
                            .progress = replica.gets_on ? replica.requests : 0};
    letters_.push_back({to, from, {message.group, ReadMessage(working)}});
  }
}

void FakeCluster::run(Duration duration) {
  for (const Instant end = now_.wall + duration; now_.wall < end;) {
    now_ = {now_.wall + 50us, now_.steady + 50us};
    for (; !requests_.empty(); requests_.pop_front()) {
      const auto& [due, to, message] = requests_.front();
      if (due > now_.steady) break;
      take_request(&reader_, to, message);
    }
    for (Letter& letter : std::exchange(letters_, {})) {
      const auto* reply = std::get_if<ReadReply>(&std::get<ReadMessage>(letter.message.body));
      const auto* share = std::get_if<ShareReply>(&std::get<ReadMessage>(letter.message.body));
      Duration takes =
          reply != nullptr && reply->answer && letter.to == &reader_ ? data_takes : 0ns;
      if (share != nullptr && !share->answers.empty()) takes = share_takes;
      if (is_paused(letter.to) || (letter.to == &reader_ && now_.steady < link_stands_until)) {
        letters_.push_back(std::move(letter));
      } else if (takes == 0ns) {
        letter.to->on_message(letter.from, std::move(letter.message), now_);
      } else {
        const Uptime free = crossing_.empty() ? now_.steady : crossing_.rbegin()->first;
        crossing_.emplace(free + takes, std::move(letter));
      }
    }
    while (!crossing_.empty() && crossing_.begin()->first <= now_.steady) {
      Letter letter = std::move(crossing_.extract(crossing_.begin()).mapped());
      letter.to->on_message(letter.from, std::move(letter.message), now_);
    }
    for (std::uint32_t id = 0; id < nodes_.size(); ++id) {
      if (nodes_[id].paused) continue;
      std::erase_if(nodes_[id].parked, [&](const auto& parked) {
        const auto& [read, until, asker] = parked;
        return serve(NodeId{id}, read, until, asker);
      });
      send_news(NodeId{id});
    }
    for (CollectorHost& host : collectors_) {
      if (!host.paused) host.collector.on_turn(now_);
    }
    reader_.on_turn(now_);
  }
}

GroupId FakeCluster::group_of(NodeId id) const {
  const auto found =
      std::ranges::find_if(groups_, [&](const Shard& shard) { return contains(shard.roster, id); });
  return GroupId(found == groups_.end() ? raw(id) / 3 : found - groups_.begin());
}

bool FakeCluster::serve(NodeId id, const Read& read, Uptime until, Machine* asker) {
  Replica& replica = node(raw(id));
  const Shard& shard = group(raw(group_of(id)));
  if (now_.steady < replica.works_until && !read.notice_only) return false;
  const Instant at = instant_needed(read.query);
  ReadReply reply{read.id, ReadReply::Outcome::refused, replica.frontier, replica.epoch.term,
                  shard.roster};
  reply.crowded = replica.crowded;
  reply.has_room = replica.has_room;
  if (replica.refusal) {
    reply.error = {*replica.refusal, "planted"};
  } else if (at <= replica.frontier || (read.provisional && at <= replica.held)) {
    reply.outcome =
        at <= replica.frontier ? ReadReply::Outcome::final : ReadReply::Outcome::provisional;
    reply.row = Row{id, replica.epoch, {}, replica.held, {}, replica.any_two};
    if (replica.gives_proxy) reply.proxy = read.proxy_for;
    if (shard.listed.size() > read.groups_known) reply.groups = shard.listed;
    if (std::holds_alternative<LateQuery>(read.query)) {
      reply.answer =
          QueryAnswer{.revision = replica.last_logged, .late_sensors = replica.late_sensors};
    } else if (!read.notice_only) {
      reply.answer = answer(shard, read.query);
    }
    replica.answers += read.notice_only ? 0 : 1;
  } else if (now_.steady >= until) {
    reply.error = {ErrorCode::unstable};
  } else {
    return false;
  }
  letters_.push_back({peer_of(id), asker, {group_of(id), ReadMessage(std::move(reply))}});
  return true;
}

void FakeCluster::send_news(NodeId id) {
  Replica& replica = node(raw(id));
  if (now_.steady >= replica.subscribed_until || replica.held <= replica.told) return;
  replica.told = replica.held;
  const ReadReply news{.outcome = ReadReply::Outcome::news,
                       .frontier = replica.frontier,
                       .row = Row{id, replica.epoch, {}, replica.held}};
  letters_.push_back({peer_of(id), &reader_, {group_of(id), ReadMessage(news)}});
}

QueryAnswer FakeCluster::answer(const Shard& shard, const Query& query) {
  QueryAnswer answer;
  for (const MovedSensor& move : shard.moves) {
    if (move.after < instant_needed(query) && selected(*selection_of(query), move.sensor)) {
      answer.moves.push_back(move);
    }
  }
  if (const auto* picture = std::get_if<PictureQuery>(&query)) {
    const Records whole = picture_of(shard.records, *picture);
    Records part;
    for (std::size_t row = 0; row < whole.size(); ++row) {
      if (!knows_since || whole.stamp[row] > picture->since) part.push_back(whole[row]);
    }
    rows_sent += part.size();
    answer.body = PictureAnswer{SharedBytes(encoded(part))};
    return answer;
  }
  RangeQuery range = std::get<RangeQuery>(query);
  range.records_max = 7 + shard.records.size() % 50;  // Pages end in different places.
  const Records page = range_of(shard.records, range);
  RangeAnswer body{SharedBytes(encoded(page))};
  if (page.size() == range.records_max) body.next = position_of(page, page.size() - 1);
  answer.body = body;
  return answer;
}

Result<std::shared_ptr<const Records>> FakeCluster::picture(PictureQuery query,
                                                            const ReadTerms& terms) {
  std::optional<Result<std::shared_ptr<const Records>>> result;
  reader_.pictures().read(std::move(query), terms, [&](auto picture) { result = picture; });
  return await(result);
}

Bytes FakeCluster::expected_picture(const PictureQuery& query) const {
  return encoded(picture_of(expected_range(beginning_of_time, end_of_time), query));
}

Records FakeCluster::expected_range(Instant from, Instant to) const {
  Records all;
  for (const Shard& shard : groups_) all.append(shard.records, 0, shard.records.size());
  return range_of(all, {from, to, {}, {}, UINT32_MAX});
}

}  // namespace freezeframe::reads
