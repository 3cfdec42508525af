#include "admin/backup/group_copier.h"

#include <thread>

#include "admin/backup/mending.h"
#include "admin/timing.h"
#include "directory/health.h"
#include "runtime/clock.h"
#include "tier/keys.h"

namespace freezeframe::backup {
namespace {

constexpr int passes_max = 20;  // Each copies the files that were made during the last.
constexpr std::size_t log_piece_bytes = 2 << 20;

// The replica has rewritten or expired what was wanted, so its present base is needed.
tl::unexpected<Error> moved_on(NodeId node) {
  return fail(ErrorCode::expired, "{} moves on faster than it can be copied", name_of(node));
}

tl::unexpected<Error> lacks_records(GroupId group) {
  return fail(
      ErrorCode::unsafe,
      "{} may have lost records that the backup there has, as by a forced recovery. Keep that "
      "backup, and give another folder",
      describe_group(group));
}

// Whether `now` has every stream that was copied under `then`, or has folded it into its base.
bool carries_on(const Config& now, const Config& then) {
  if (now.recovery && now.recovery->term != then.recovery.value_or(Recovery()).term) return false;
  return std::ranges::all_of(then.streams, [&](const Stream& copied) {
    const Stream* stream = now.find(copied.id);
    if (stream == nullptr)
      return raw(copied.id) <= now.streams_opened && copied.cut.seal <= now.forgotten;
    return stream->nonce == copied.nonce && (!stream->closed || stream->cut >= copied.cut);
  });
}

}  // namespace

GroupCopier::GroupCopier(NodeCalls& calls, BackupFolder& folder, const Group& group, Life life,
                         const GroupCopy* last)
    : calls_(calls),
      folder_(folder),
      roster_(group.roster.begin(), group.roster.end()),
      life_(life),
      last_(last),
      copy_(last != nullptr ? *last : GroupCopy{group.id, group.roster.back()}) {
  copy_.digest.reset();
}

GroupStatus GroupCopier::survey() {
  std::vector<std::optional<ReplicaStatus>> statuses(roster_.size());
  std::ignore = in_parallel(roster_.size(), roster_.size(), [&](std::size_t i) -> Result<> {
    if (Result<ReplicaStatus> status = status_of(roster_[i])) statuses[i] = std::move(*status);
    return {};
  });
  GroupStatus verified;
  for (std::size_t i = 0; i < roster_.size(); ++i) {
    if (std::optional<ReplicaStatus>& status = statuses[i])
      verified[roster_[i]] = std::move(*status);
  }
  yardstick_ = Yardstick(verified, roster_.size());
  return last_survey_ = verified;
}

void GroupCopier::use_only(NodeId node) {
  roster_ = {node};
  copy_.source = node;
}

GroupStatus GroupCopier::choose_source(Duration slack) {
  GroupStatus replicas = survey();
  for (const auto& [node, status] : replicas) {
    const auto present = replicas.find(copy_.source);
    if (present == replicas.end() || status.frontier > present->second.frontier + slack)
      copy_.source = node;
  }
  return replicas;
}

Result<> GroupCopier::catch_up_to(Instant revision) {
  if (copy_.whole_to > revision) calls_.await_revision(copy_.source, copy_.id, revision);
  return catch_up(false);
}

Result<> GroupCopier::catch_up_with_acks() {
  const auto progress = [this](const auto& each) {
    std::uint64_t delivered = 0;
    for (const auto& stream : each.second.streams) delivered += stream.delivered;
    return std::tuple(each.second.frontier, delivered, each.first == copy_.source);
  };
  const GroupStatus replicas = survey();
  const auto best = std::ranges::max_element(replicas, {}, progress);
  has_all_acked_ = false;
  added_from_ = end_of_time;
  if (replicas.size() <= roster_.size() / 2 || best->second.frontier < copy_.whole_to) return {};
  copy_.source = best->first;
  return catch_up(false);
}

Result<> GroupCopier::catch_up(bool new_base) {
  const auto position = std::ranges::find(roster_, copy_.source) - roster_.begin();
  Uptime deadline = steady_now() + timing::replica_patience;
  std::string reason;
  std::size_t reason_stands_until = 0;
  for (std::size_t failures = 0;; ++failures) {
    // Each replica gets two tries in a row, since its base may just have moved.
    const NodeId node = roster_[(position + failures / 2) % roster_.size()];
    if (failures > 0 && failures % (2 * roster_.size()) == 0) survey();
    const Uptime began = steady_now();
    Result<> done = catch_up_with(node, new_base || !base_ || failures > 0);
    if (done) return {};
    const ErrorCode code = done.error().code;
    // A first copy may take hours, and end with a file that has expired meanwhile.
    if (code == ErrorCode::expired && steady_now() - began > timing::replica_patience &&
        failures < 10)
      deadline = steady_now() + timing::replica_patience;
    if (code == ErrorCode::unsafe) return done;
    const bool may_pass = code == ErrorCode::unavailable || code == ErrorCode::expired;
    // A replica that is down says less than one that could not give a file.
    if (code != ErrorCode::unavailable || failures >= reason_stands_until)
      reason = done.error().message;
    if (code == ErrorCode::expired) reason_stands_until = failures + 2 * roster_.size();
    if (!may_pass || (steady_now() > deadline && failures >= 2 * roster_.size())) {
      return fail(may_pass ? ErrorCode::unavailable : code, "{} cannot be copied: {}",
                  describe_group(copy_.id), reason);
    }
    std::this_thread::sleep_for(timing::retry_copy_after);
  }
}

Result<ReplicaStatus> GroupCopier::status_of(NodeId node) {
  ReplicaStatus status = TRY(calls_.status(node, copy_.id));
  discount_if_foreign(status, life_);
  if (is_verified(status)) return status;
  return fail(ErrorCode::unavailable, "{} has not caught up{}{}", name_of(node),
              status.trouble.empty() ? "" : ": ", status.trouble);
}

Result<> GroupCopier::catch_up_with(NodeId node, bool new_base) {
  if (new_base) {
    TRY(yardstick_.check_history(TRY(status_of(node))));
    Uptime began = long_ago;
    for (int pass = 0; pass < passes_max && steady_now() - began > timing::base_stays_fresh;
         ++pass) {
      const Instant before = base_ ? base_->at() : Instant::min();
      began = steady_now();
      TRY(copy_base(node));
      if (before == base_->at()) break;
    }
  }
  const ReplicaStatus status = TRY(status_of(node));
  if (base_->at() < status.config->forgotten) return moved_on(node);
  TRY(yardstick_.check_holds(*base_));
  TRY(yardstick_.check_archive(status));
  if (status.config->term < copy_.config.term) {
    return fail(ErrorCode::unavailable, "{} is behind the last backup", name_of(node));
  }
  if (last_ != nullptr && !carries_on(*status.config, last_->config)) {
    return lacks_records(copy_.id);
  }
  copy_.source = node;
  has_all_acked_ = yardstick_.has_all_acked(status);
  return copy_log(node, status);
}

// It may only have expired since the base was copied, so this too calls for the present base.
tl::unexpected<Error> GroupCopier::lacks(NodeId node, const storage::FileRef& file) {
  const std::optional<TierStatus> tier = status_of(node).value_or(ReplicaStatus()).tier;
  const std::string name = storage::file_name(file.name);
  if (!tier)
    return fail(ErrorCode::expired, "{} has no sound copy of the file {}", name_of(node), name);
  if (tier->failing) {
    return fail(ErrorCode::expired, "{} cannot fetch the file {} from {}", name_of(node), name,
                tier->trouble);
  }
  const std::string key = tier::Home().key_of(file);
  return fail(ErrorCode::expired,
              "the object {} is damaged or missing in the tier {}, and {} has no sound copy. Put "
              "the object back, as from the bucket's own versions",
              key.substr(key.rfind('/') + 1), tier->url, name_of(node));
}

Result<Bytes> GroupCopier::download(NodeId node, const storage::FileRef& ref) {
  FileName file = ref.name;
  Bytes bytes;
  while (true) {
    const AskChunk ask{.serial = calls_.next_serial(),
                       .file = file,
                       .offset = bytes.size(),
                       .ref = serialize(ref),
                       .knows_held_rollups = true,
                       .level = own_level};
    const FileChunk chunk = TRY(calls_.call<CopyMessage, FileChunk>(
        node, {copy_.id, ask}, timing::chunk_patience,
        [&](const FileChunk& each) { return each.serial == ask.serial; }));
    if (chunk.bytes.empty()) return ref.name == current_base ? moved_on(node) : lacks(node, ref);
    bytes.insert(bytes.end(), chunk.bytes.span().begin(), chunk.bytes.span().end());
    if (bytes.size() >= chunk.file_size) return bytes;
    file = chunk.file;
  }
}

Result<> GroupCopier::copy_file(NodeId node, const storage::FileRef& file) {
  if (folder_.has(copy_.id, {file.name, file.size})) return {};
  const Bytes bytes = TRY(download(node, file));
  if (!storage::TreeFile::check(file, bytes)) return lacks(node, file);
  return folder_.write(copy_.id, file.name, bytes);
}

bool GroupCopier::copy_again(const storage::FileRef& file) {
  return std::ranges::any_of(roster_,
                             [&](NodeId node) { return copy_file(node, file).has_value(); });
}

bool GroupCopier::copy_again(const LogPiece& piece) {
  return std::ranges::any_of(roster_, [&](NodeId node) {
    const auto batches =
        fetch_batches(node, {piece.stream, piece.first}, piece.last.count, SIZE_MAX);
    return batches && folder_.put(copy_.id, serialize(*batches)) &&
           folder_.has(copy_.id, piece.file);
  });
}

// It is `expired` only if every replica has said that it lacks the file.
Result<> GroupCopier::copy_from_any(NodeId first, const storage::FileRef& file) {
  Result<> copied = copy_file(first, file);
  for (const NodeId node : roster_) {
    if (copied || copied.error().code != ErrorCode::expired) break;
    if (node != first) copied = copy_file(node, file);
  }
  return copied;
}

// Rollups may be kept for ever, so to wait for them to expire would end the group's backups. They
// are fetched from new to old, so the first that no replica has is followed by few that any has.
Result<> GroupCopier::leave_out_unfetched_rollups(NodeId node, storage::Base& base) {
  storage::Base alone{.rollups = base.rollups};
  storage::Rollups& rollups = alone.rollups;
  TRY(folder_.walk(copy_.id, alone, [&](const storage::FileRef& file) -> Result<> {
    Result<> copied = copy_from_any(node, file);
    if (copied || copied.error().code != ErrorCode::expired) return copied;
    lacks_rollups_through_ = file.to;
    rollups.horizon = std::max(rollups.horizon, file.to);
    rollups.held = storage::common(rollups.held, {{file.to, end_of_time}});
    return {};
  }));
  std::erase_if(rollups.roots, [&](const storage::FileRef& root) { return !alone.keeps(root); });
  rollups.covered = storage::common(rollups.covered, rollups.kept());
  base.rollups = std::move(rollups);
  return {};
}

Result<> GroupCopier::copy_base(NodeId node) {
  const Bytes wrapped = TRY(download(node, {current_base}));
  const Result<ByteSpan> encoded = storage::unwrap(wrapped);
  if (!encoded) return moved_on(node);
  storage::Base base = TRY(deserialize<storage::Base>(*encoded));
  lacks_rollups_through_.reset();
  if (yardstick_.are_all_fetching()) TRY(leave_out_unfetched_rollups(node, base));
  // Beneath an index, only what its base kept was copied.
  if (base_ && (!storage::without(base.kept, base_->kept).empty() ||
                !storage::without(base.rollups.kept(), base_->rollups.kept()).empty()))
    complete_.clear();
  std::set<FileName> seen;
  const auto take = [&](const storage::FileRef& file) {
    seen.insert(file.name);
    if (!yardstick_.are_all_fetching()) return copy_file(node, file);
    Result<> copied = copy_from_any(node, file);
    if (!copied && copied.error().code == ErrorCode::expired)
      copied.error().message = "its replicas have yet to fetch the history";
    return copied;
  };
  TRY(folder_.walk(copy_.id, base, take, complete_));
  complete_.merge(seen);
  copy_.base = TRY(lacks_rollups_through_ ? folder_.put(copy_.id, serialize(base))
                                          : folder_.put(copy_.id, *encoded));
  copy_.base_at = base.at();
  added_from_ = beginning_of_time;
  base_ = std::move(base);

  // What is left of each stream must follow on from this base, which may be another replica's.
  std::vector<LogPiece> pieces = std::exchange(copy_.log, {});
  for (const LogPiece& piece : pieces) {
    const std::uint64_t next = held(piece.stream).count + 1;
    if (piece.first <= next && next <= piece.last.count && folder_.has(copy_.id, piece.file)) {
      copy_.log.push_back(piece);
    }
  }
  return {};
}

Prefix GroupCopier::held(StreamId stream) const {
  const auto piece =
      std::ranges::find(copy_.log.rbegin(), copy_.log.rend(), stream, &LogPiece::stream);
  if (piece != copy_.log.rend()) return piece->last;
  const auto beneath = std::ranges::find(base_->streams, stream, &storage::StreamPrefix::stream);
  return beneath != base_->streams.end() ? beneath->prefix : Prefix{};
}

Result<> GroupCopier::copy_log(NodeId node, const ReplicaStatus& status) {
  Config config = *status.config;
  std::erase_if(config.streams, [](const Stream& stream) { return stream.slot == clock_slot; });
  std::erase_if(copy_.log,
                [&](const LogPiece& piece) { return config.find(piece.stream) == nullptr; });
  std::map<StreamId, std::uint64_t> goals;
  for (const Stream& stream : config.streams) goals[stream.id] = stream.cut.count;
  for (const ReplicaStatus::Progress& progress : status.streams) {
    const auto goal = goals.find(progress.stream);
    if (goal != goals.end()) goal->second = std::max(goal->second, progress.delivered);
  }
  // The oldest first, since the base is on its way there.
  while (true) {
    std::erase_if(goals, [&](const auto& goal) { return held(goal.first).count >= goal.second; });
    if (goals.empty()) break;
    const auto [stream, goal] = *std::ranges::min_element(
        goals, {}, [&](const auto& each) { return held(each.first).seal; });
    TRY(fetch(node, stream, goal));
  }

  copy_.whole_to = status.frontier;
  Instant logged_to = end_of_time;
  for (Stream& stream : config.streams) {
    if (stream.closed) continue;
    stream.cut = std::max(stream.cut, held(stream.id));
    if (stream.side) {
      logged_to = std::min(logged_to, stream.cut.seal);
    } else {
      copy_.whole_to = std::min(copy_.whole_to, std::max(config.bound, stream.cut.seal));
    }
    stream.closed = true;
  }
  revised_to_ = std::max(std::min(logged_to, copy_.whole_to) - 1ns, beginning_of_time);  // L3
  copy_.config = std::move(config);
  return {};
}

Result<std::vector<Batch>> GroupCopier::fetch_batches(NodeId node, Fetch from, std::uint64_t goal,
                                                      std::size_t bytes_max) {
  const std::uint64_t first = from.first;
  std::vector<Batch> batches;
  for (std::size_t bytes = 0; first + batches.size() <= goal && bytes < bytes_max;) {
    const Fetch wanted{from.stream, first + batches.size()};
    Fetched fetched = TRY(calls_.call<GroupMessage, Fetched>(
        node, {copy_.id, wanted}, timing::chunk_patience, [&](const Fetched& each) {
          return Fetch{each.stream, each.first} == wanted;
        }));
    if (fetched.batches.empty()) return moved_on(node);
    for (Batch& batch : fetched.batches) {
      if (batch.number > goal) break;
      if (!checksum_matches(batch) || batch.number != first + batches.size()) return moved_on(node);
      bytes += batch.body.size() + sizeof batch;
      batches.push_back(std::move(batch));
    }
  }
  return batches;
}

Result<> GroupCopier::fetch(NodeId node, StreamId stream, std::uint64_t goal) {
  const std::uint64_t first = held(stream).count + 1;
  const std::vector<Batch> batches =
      TRY(fetch_batches(node, {stream, first}, goal, log_piece_bytes));
  for (const Batch& batch : batches) added_from_ = std::min(added_from_, batch.least);
  copy_.log.push_back(
      {stream, first, batches.back().prefix(), TRY(folder_.put(copy_.id, serialize(batches)))});
  return {};
}

Result<Instant> GroupCopier::last_stamp() const {
  Instant last = copy_.base_at;
  for (const LogPiece& piece : copy_.log) {
    const auto batches = TRY(folder_.load<std::vector<Batch>>(copy_.id, piece.file));
    for (const Batch& batch : batches) last = std::max(last, batch.greatest);
  }
  return last;
}

// It is only a check, so a backup goes without one that has expired already.
Result<std::optional<DigestSum>> GroupCopier::digest_at(Instant at) {
  Result<DigestSum> digest = calls_.digest(copy_.source, copy_.id, at);
  for (const auto* node = roster_.data(); !digest && node != roster_.data() + roster_.size();
       ++node) {
    if (digest.error().code == ErrorCode::expired) return std::nullopt;
    digest = calls_.digest(*node, copy_.id, at);
  }
  return TRY(digest);
}

Result<> GroupCopier::take_digest(Instant at) {
  copy_.digest = TRY(digest_at(at));
  return {};
}

Result<> GroupCopier::rewind_to(Instant at) { return rewind_picture(folder_, copy_, at); }

Result<> GroupCopier::check_keeps_last(Instant at) {
  if (last_ == nullptr || !last_->digest || at == beginning_of_time) return {};
  const std::optional<DigestSum> digest = TRY(digest_at(at));
  if (digest && digest != last_->digest) return lacks_records(copy_.id);
  return {};
}

Result<> GroupCopier::take_stock() {
  copy_.bytes = TRY(folder_.bytes_of(copy_));
  return {};
}

}  // namespace freezeframe::backup
