#include "directory/directory_client.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/overloaded.h"
#include "directory/edit.h"
#include "directory/health.h"
#include "directory/placement.h"
#include "directory/timing.h"

namespace freezeframe::directory {
namespace {

// A shorter one says nothing of the link's speed.
constexpr std::size_t long_page_min = 32 << 10;

// Then another replica is asked for the snapshot. It doubles each time, since all may be as slow.
constexpr std::size_t asks_in_vain_max = 4;
constexpr std::size_t doublings_max = 6;

}  // namespace

DirectoryClient::DirectoryClient(Network& network, std::vector<NodeId> nodes, std::uint64_t seed)
    : network_(network), nodes_(std::move(nodes)), random_(seed) {}

void DirectoryClient::begin(Now now) {
  cancel();
  id_ = RequestId{random_() | 1U};
  pull_at_ = page_came_at_ = long_ago;
  page_asked_at_ = never;
  page_took_ = {};
  offered_.clear();
  survey_interval_ = timing::survey_interval_min;
  survey_at_ = now.steady + (writer_ ? timing::survey_interval_max : 0ms);
  sweep_at_ = now.steady + timing::sweep_after;
  unanswered_since_ = std::min(unanswered_since_, now.steady);
  unreachable_.clear();
  swept_ = false;
}

void DirectoryClient::refresh(Now now) {
  begin(now);
  refreshing_ = true;
  if (writer_) send(*writer_, download_ ? AskEntries{} : AskEntries{catalog().version});
}

void DirectoryClient::ask(DirectoryMessage::Body request, Now now) {
  begin(now);
  if (auto* change = std::get_if<AskChange>(&request)) change->withdrawn = false;
  request_ = std::move(request);
  answer_.reset();
  copies_sent_ = 0;
  verdict_.reset();
  send_at_ = now.steady;
}

void DirectoryClient::cancel() {
  refreshing_ = false;
  request_.reset();
}

void DirectoryClient::set_nodes(std::vector<NodeId> nodes, Now now) {
  if (nodes == nodes_) return;
  nodes_ = std::move(nodes);
  survey_at_ = sweep_at_ = now.steady;
}

Uptime DirectoryClient::fetching_until() const {
  const auto has_more = [this](const auto& each) { return each.second > catalog().version; };
  if (page_asked_at_ != never &&
      (download_ ? offered_.contains(download_->from) : std::ranges::any_of(offered_, has_more)))
    return page_asked_at_ + timing::page_wait;
  // The writer's word that there are no more may be behind a second copy of the last page.
  return page_came_at_ + 3 * page_took_;
}

void DirectoryClient::on_message(Peer from, Message&& message, Now now) {
  auto* directory = std::get_if<DirectoryMessage>(&message.body);
  if (directory == nullptr || directory->id != id_ || !busy() || !is_node(from)) return;
  if (const auto* entries = std::get_if<Entries>(&directory->body)) {
    on_entries(node_of(from), *entries, now);
  } else if (request_) {
    const bool changed = std::holds_alternative<AskChange>(*request_);
    if (auto* done = std::get_if<Changed>(&directory->body);
        changed && done != nullptr && !is_final(*done, now)) {
      return;
    }
    answer_ = std::move(directory->body);
    if (const auto* done = std::get_if<Changed>(&*answer_)) confirmed_ = done->version;
    writer_ = node_of(from);
    unanswered_since_ = never;
    cancel();
    if (changed) refresh(now);
  }
}

// Another copy may be on its way, and be judged when the catalogue is another. Writers and watchers
// go on wanting what they ask for, and would fill the log in an outage.
bool DirectoryClient::is_final(Changed& answer, Now now) {
  if (answer.trace == Changed::Trace::withdrawn && verdict_) answer.error = verdict_->error;
  auto& asked = std::get<AskChange>(*request_);
  const auto* put = std::get_if<PutNodes>(&asked.change);
  if (answer.trace != Changed::Trace::none || copies_sent_ <= 1 ||
      is_one_of<RegisterSensors, RaiseLateness, NoteFirings>(asked.change) ||
      (put != nullptr && put->nodes.empty())) {
    return true;
  }
  if (verdict_) return false;
  verdict_ = answer;
  asked.withdrawn = true;
  send_at_ = now.steady;
  return false;
}

void DirectoryClient::on_entries(NodeId from, const Entries& entries, Now now) {
  if (is_of_another_life(entries)) {
    if (!entries.from_writer) return;
    trouble_ = Error{ErrorCode::not_found,
                     "the cluster has started again, or lost a part of its catalogue, since this "
                     "program began; start it again"};
    return cancel();
  }
  note_writer(from, entries, now);
  if (!refreshing_) return;
  if (offered_.try_emplace(from, entries.version).second)
    offered_max_ = std::max(offered_max_, entries.version);
  if (const Result<> fetched = fetch_from(from, entries, now); !fetched) {
    trouble_ = fetched.error();
    cancel();
  }
}

void DirectoryClient::note_writer(NodeId from, const Entries& entries, Now now) {
  if (entries.from_writer) {
    if (writer_ != from && (!writer_ || !entries.passed_on || is_overdue(now))) {
      send_at_ = now.steady;
      writer_ = from;
    }
    if (writer_ == from) {
      unanswered_since_ = never;
      detours_ = entries.passed_on;
    }
    sweep_at_ = now.steady + timing::sweep_after;
  } else if (writer_ == from && !entries.snapshot) {
    writer_.reset();
  }
  if (!entries.from_writer && entries.version == 0) give_up_on(from, now);
}

Result<> DirectoryClient::fetch_from(NodeId from, const Entries& entries, Now now) {
  using enum Follower::Need;
  has_seen_snapshots_ = has_seen_snapshots_ || entries.weight;
  if (download_ && entries.snapshot) TRY(take_piece(*entries.snapshot, now));
  if (download_ && now.steady >= pull_at_ &&
      download_->asked_in_vain++ >= asks_in_vain_max
                                        << std::min(downloads_given_up_, doublings_max)) {
    RARE_PATH("directory client: gives a snapshot up");
    ++downloads_given_up_;
    download_.reset();
  }
  if (download_) {
    if (now.steady >= pull_at_) pull(download_->from, {.snapshot = download_->ask}, now);
    return {};
  }

  // Only then does it show that its log goes on from the entries that this has.
  const bool goes_on =
      entries.after == catalog().version && (entries.after == 0 || entries.last_skipped);
  Follower::Need need = follower_.need(entries.weight.value_or(0));
  if (goes_on && need != a_new_start && !entries.entries.empty()) {
    TRY(follower_.take(entries.entries, has_seen_snapshots_));
    std::size_t size = 0;
    for (const SharedBytes& entry : entries.entries) size += entry.size();
    note_page(size, now);
    need = follower_.need(entries.weight.value_or(0));
  }

  const std::uint64_t version = catalog().version;
  if (entries.version < version) return {};
  if (need != nothing && entries.weight && (goes_on || need == more_sensors)) {
    const AskSnapshot ask{random_(), 0, version, SharedBytes(serialize(follower_.order_for(need)))};
    download_.emplace(from, ask, SnapshotLoader(follower_.share()));
    pull(from, {.snapshot = ask}, now);
  } else if (entries.version > version || need != nothing) {
    // One with no snapshots is of no use to it, and would keep the others from being asked.
    if (now.steady >= pull_at_ && (need == nothing || entries.weight)) pull(from, {version}, now);
  } else if (entries.from_writer && version >= confirmed_ && !follower_.awaits_entries()) {
    // A writer that lacks what another replica gave us, or confirmed, has been replaced.
    refreshing_ = false;
    offered_max_ = 0;
  } else if (entries.snapshot && writer_) {
    send(*writer_, AskEntries{version});
  }
  return {};
}

Result<> DirectoryClient::take_piece(const SnapshotPiece& piece, Now now) {
  using Kind = SnapshotPiece::Kind;
  Download& download = *download_;
  if (piece.session != download.ask.session || piece.number != download.ask.piece) return {};
  download.asked_in_vain = 0;
  if (piece.kind != Kind::busy) download.ask.order = {};
  if (piece.kind == Kind::busy || piece.kind == Kind::working) {
    page_asked_at_ = now.steady;
    return {};
  }
  note_page(piece.bytes.size(), now);
  const Result<> taken =
      piece.kind == Kind::gone ? fail({ErrorCode::damaged, {}}) : download.loader.take(piece.bytes);
  ++download.ask.piece;
  if (taken && !download.loader.is_done()) return {};
  if (taken) {
    follower_.take_snapshot(download.loader);
    downloads_given_up_ = 0;
  }
  download_.reset();
  return taken || taken.error().code != ErrorCode::damaged ? taken : Result<>();
}

void DirectoryClient::pull(NodeId from, AskEntries ask, Now now) {
  send(from, std::move(ask));
  page_asked_at_ = std::min(page_asked_at_, now.steady);
  pull_at_ = now.steady + std::max(timing::resend_after, 2 * page_took_);
}

void DirectoryClient::note_page(std::size_t size, Now now) {
  if (size >= long_page_min && page_asked_at_ != never) {
    page_took_ = now.steady - page_asked_at_;
    page_came_at_ = now.steady;
  }
  page_asked_at_ = never;
  pull_at_ = long_ago;
}

bool DirectoryClient::is_of_another_life(const Entries& entries) const {
  if (catalog().version == 0) return false;
  const auto [first, last, weight] = follower_.trace();
  return entries.first.value_or(first) != first ||
         (entries.after == catalog().version && entries.last_skipped.value_or(last) != last);
}

bool DirectoryClient::recall(const KeptLog& log) {
  download_.reset();
  const bool is_recalled = follower_.recall(log);
  if (is_recalled) offered_max_ = 0;
  return is_recalled;
}

void DirectoryClient::on_disconnect(Peer peer, Now now) {
  if (!is_node(peer)) return;
  offered_.erase(node_of(peer));
  if (download_ && download_->from == node_of(peer)) {
    download_.reset();
    survey_at_ = pull_at_ = now.steady;
  }
  if (writer_ == node_of(peer)) {
    writer_.reset();
    survey_at_ = pull_at_ = now.steady;
  }
  give_up_on(node_of(peer), now);
}

// A replica that was replaced is dead, or has wiped its entries.
void DirectoryClient::give_up_on(NodeId replica, Now now) {
  unreachable_.insert(replica);
  const auto is_unreachable = [&](NodeId node) { return unreachable_.contains(node); };
  if (!swept_ && std::ranges::all_of(known_replicas(), is_unreachable)) sweep_at_ = now.steady;
}

Uptime DirectoryClient::on_turn(Now now) {
  if (!busy()) return never;
  if (now.steady >= survey_at_) survey(now);
  if (!request_ || !writer_) return survey_at_;
  if (now.steady >= send_at_) {
    send(*writer_, *request_);
    ++copies_sent_;
    send_at_ = now.steady + timing::resend_after;
  }
  return std::min(survey_at_, send_at_);
}

Nodes DirectoryClient::known_replicas() const {
  if (const Group* group = catalog().find(directory_group)) return replicas_of(*group);
  return {nodes_.begin(), nodes_.begin() + std::ptrdiff_t(std::min(nodes_.size(), roster_size))};
}

bool DirectoryClient::is_overdue(Now now) const {
  return unanswered_since_ < now.steady - timing::detour_after;
}

void DirectoryClient::survey(Now now) {
  survey_at_ = now.steady + survey_interval_;
  survey_interval_ = std::min(2 * survey_interval_, timing::survey_interval_max);
  detours_ = detours_ || is_overdue(now);
  unanswered_since_ = std::min(unanswered_since_, now.steady);
  Nodes asked = known_replicas();
  if (writer_ && !contains(asked, *writer_)) asked.push_back(*writer_);
  // The file's first nodes may be switched off for good, and then its last are the likeliest to
  // run. From the third on, each survey asks a few more, so a slow answer costs no sweep.
  if (catalog().version == 0 && !writer_ && survey_interval_ > 4 * timing::survey_interval_min) {
    const auto more = std::min<std::size_t>(survey_interval_ / timing::survey_interval_min,
                                            nodes_.size() - asked.size());
    for (std::size_t nth = 0; nth < more; ++nth)
      asked.push_back(nodes_[nodes_.size() - 1 - guesses_++ % (nodes_.size() - roster_size)]);
  }
  if (now.steady >= sweep_at_) {
    RARE_PATH("directory client: asks every node");
    asked.assign(nodes_.begin(), nodes_.end());
    sweep_at_ = now.steady + timing::sweep_every;
    swept_ = true;
  }
  for (const NodeId node : asked) send(node, AskEntries{});
}

void DirectoryClient::send(NodeId to, DirectoryMessage::Body body) {
  if (auto* ask = std::get_if<AskEntries>(&body)) {
    ask->pass_on = detours_ && !ask->snapshot;
    ask->takes_packed = follower_.takes_packed();
  }
  // Another life must make no change for this client, but its entries show what has happened.
  const Life life = std::holds_alternative<AskEntries>(body) ? Life{} : catalog().life;
  network_.send(peer_of(to), {directory_group, DirectoryMessage{id_, std::move(body)}, life});
}

}  // namespace freezeframe::directory
