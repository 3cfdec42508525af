#include "tier/uploader.h"

#include "base/check.h"

namespace freezeframe::tier {
namespace {

using namespace storage;

// So that a manifest stays small while nobody reads back. It is four minutes of a busy group.
constexpr std::size_t uploads_max = 256;

}  // namespace

Result<bool> check_object(Round& round, const GroupObjects::Found& found, const FileRef& file) {
  GroupObjects& objects = round.objects;
  const auto read = objects.read(found.key, file);
  if (read) return found.receipt && found.receipt->upload.write == read->write;
  if (read.error().code != ErrorCode::damaged) return fail(read.error());
  round.note_trouble(read.error().message + ", and is being uploaded again");
  // A missing object is made afresh, and its old receipt must not vouch for that.
  TRY(objects.store->remove(receipt_of(objects.home.key_of(file), Witness::another_host)));
  return false;
}

// Oldest first, and children before their index. So an index's receipt vouches for every file
// beneath it that its uploader keeps, and a replica that starts need look only at its roots.
class Uploader::Walk {
 public:
  Walk(Uploader& uploader, Round& round) : own_(uploader), round_(round), budget_(round.out) {}

  // Returns whether the file is stored.
  Result<bool> visit(const FileRef& file) {
    if (own_.has_stored(file) || !round_.in.base->keeps(file)) return true;
    // The tier has let its span go, and has yet to take it back.
    if (!manifest().kept.covers(file)) return true;
    const bool stored =
        budget_.allows_more() && TRY(round_.attempt(file, [&] { return look_at(file); }));
    if (!stored && !file.is_late() && !file.is_rollup() &&
        (file.level == 0 || !budget_.allows_more())) {
      Instant& through = round_.out.status.stored_through;
      through = std::min(through, file.from);
    }
    return stored;
  }

  bool got_anywhere() const { return moved_; }
  std::map<FileName, Uptime> take_unlisted() { return std::move(unlisted_); }

 private:
  const Manifest& manifest() const { return round_.objects.manifest(); }

  Result<bool> look_at(const FileRef& file) {
    if (manifest().awaits_reading(file.name)) return false;
    const bool absent = round_.is_absent(file);
    budget_.spend_a_request();
    GroupObjects& objects = round_.objects;
    if (absent
            ? TRY(objects.find(file, Witness::another_node)).has_value()
            : TRY(objects.has_whole(file, round_.witness(), round_.in.base->kept_beside(file)))) {
      note_stored(file);
      return true;
    }
    if (absent) round_.note_missing(file);
    const auto children = absent ? std::nullopt : round_.children_of(file);
    if (!children) return false;
    bool whole = true;
    for (const FileRef& child : *children) whole = TRY(visit(child)) && whole;
    if (whole && file.has_children() && TRY(objects.find(file, round_.witness()))) {
      note_stored(file);
      return true;
    }
    if (!whole || !is_its_turn(file)) return false;
    budget_.spend(file.size);
    TRY(own_.upload(round_, file));
    moved_ = moved_ || !own_.uploaded_.empty();
    return false;
  }

  void note_stored(const FileRef& file) {
    std::erase_if(own_.stored_, [&](const auto& each) { return file.is_above(each.second); });
    own_.stored_.emplace(file.name, file);
    own_.passed_ = std::max(own_.passed_, file.to);
    moved_ = true;
  }

  // One that is working off a backlog will get to this file, unless it has passed it.
  bool is_its_turn(const FileRef& file) {
    const Uptime now = round_.in.now;
    const auto known = own_.unlisted_.find(file.name);
    const Uptime since = unlisted_[file.name] = known != own_.unlisted_.end() ? known->second : now;
    const Duration wait = round_.wait_for_others();
    return manifest().uploads.size() + own_.uploaded_.size() < uploads_max && now >= since + wait &&
           (file.to <= own_.passed_ || now >= own_.other_uploaded_at_ + wait);
  }

  Uploader& own_;
  Round& round_;
  Budget budget_;
  std::map<FileName, Uptime> unlisted_;
  bool moved_ = false;
};

Result<> Uploader::run(Round& round) {
  const Base& base = *round.in.base;
  const std::pair under(round.in.adoptions, round.witness());
  if (std::exchange(stored_under_, under) != under) stored_.clear();
  const Need before = std::exchange(returned_, round.objects.manifest().returned);
  if (!without(returned_.spans, before.spans).empty() ||
      !without(returned_.rollups, before.rollups).empty())
    stored_.clear();
  std::erase_if(stored_, [&](const auto& each) { return !base.keeps(each.second); });

  TRY(read_back(round));
  TRY(commit(round));

  const bool had_more = round.out.has_more;
  Walk walk(*this, round);
  round.out.status.stored_through = base.at();
  Result<bool> visited = true;
  for (const FileRef& root : base.all_roots()) {
    if (visited) visited = walk.visit(root);
  }
  unlisted_ = walk.take_unlisted();
  if (!walk.got_anywhere()) round.out.has_more = had_more;
  if (!visited) round.out.status.stored_through = beginning_of_time;
  report(round);
  TRY(commit(round));
  TRY(visited);
  return {};
}

bool Uploader::has_stored_beneath(const FileRef& file) const {
  return file.has_children() &&
         std::ranges::any_of(stored_, [&](const auto& each) { return file.is_above(each.second); });
}

bool Uploader::has_stored_above(const FileRef& file) const {
  return std::ranges::any_of(stored_, [&](const auto& each) { return each.second.is_above(file); });
}

void Uploader::report(Round& round) const {
  const Need kept = round.objects.manifest().always_kept();
  const Spans only_here = without(round.in.base->kept, kept.spans);
  for (const auto& [name, file] : stored_) {
    if (round.witness() == Witness::another_host && kept.covers_span_of(file) &&
        (file.is_late() || file.is_rollup() || common(only_here, {span_of(file)}).empty())) {
      round.out.stored.push_back(file);
    }
  }
  const auto is_overdue = [&](const auto& each) {
    return round.in.now > each.second + round.in.timing.overdue();
  };
  if (std::ranges::any_of(unread_, is_overdue))
    round.note_trouble("uploads are not being read back by another replica");
}

WriteId Uploader::next_write(const Round& round) {
  return WriteId{
      checksum(serialize(fmt::format("{} {} {} {}", round.in.host, raw(round.in.node),
                                     round.in.now.time_since_epoch().count(), ++writes_)))};
}

// If the object is there already, this replica reads it. So two hosts have always seen it whole.
Result<> Uploader::upload(Round& round, const FileRef& file) {
  GroupObjects& objects = round.objects;
  const auto is_same = [&](const Manifest::Upload& each) { return each.file.name == file.name; };
  if (objects.manifest().awaits_reading(file.name) || std::ranges::any_of(uploaded_, is_same))
    return {};
  std::optional<Bytes> bytes = round.read_local(file);
  if (!bytes) return {};
  WriteId write = next_write(round);
  std::ranges::copy(wrap(serialize(write)), std::back_inserter(*bytes));
  const std::string key = objects.home.key_of(file);
  if (TRY(objects.store->create(key, *bytes))) {
    round.out.status.uploaded_bytes += file.size;
  } else if (const auto there = objects.read(key, file)) {
    write = there->write;
  } else {
    if (there.error().code != ErrorCode::damaged) return fail(there.error());
    RARE_PATH("tier: a damaged object is mended");
    TRY(objects.store->remove(receipt_of(key, Witness::another_host)));
    // The key stands for these bytes, so this cannot change what any sound object says. It may land
    // on another's mending and receipt, but that receipt does not name this write.
    TRY(objects.store->replace(key, *bytes));
    round.out.status.uploaded_bytes += file.size;
  }
  uploaded_.push_back(
      {file, round.in.node, round.in.host,
       file.has_children() ? common(round.in.base->kept_beside(file), {span_of(file)}) : Spans(),
       write});
  return {};
}

Result<> Uploader::commit(Round& round) {
  const std::vector<Manifest::Upload> uploaded = std::exchange(uploaded_, {});
  const std::vector<Manifest::Upload> finished = std::exchange(finished_, {});
  return round.objects.manifests.change([&](Manifest& next) -> Result<> {
    std::erase_if(next.uploads, [&](const Manifest::Upload& listed) {
      return std::ranges::any_of(finished, [&](const Manifest::Upload& each) {
        return each.file.name == listed.file.name && each.node == listed.node;
      });
    });
    for (const Manifest::Upload& upload : uploaded) {
      if (!next.awaits_reading(upload.file.name)) next.uploads.push_back(upload);
    }
    return {};
  });
}

bool Uploader::is_its_turn_to_read(const Round& round, const Manifest::Upload& upload,
                                   Uptime since) {
  const auto may_read = [&](NodeId node) {
    const Manifest::Claim* claim = round.objects.manifest().claim_of(node);
    return claim != nullptr && node != upload.node &&
           (claim->host != upload.host || round.witness() == Witness::another_node);
  };
  const Nodes& replicas = round.in.replicas;
  const auto before =
      std::count_if(replicas.begin(), std::ranges::find(replicas, round.in.node), may_read);
  return may_read(round.in.node) && round.in.now >= since + before * round.in.timing.stagger();
}

// One that is damaged is only struck from the list. Whoever has the file then mends it.
Result<> Uploader::read_back(Round& round) {
  GroupObjects& objects = round.objects;
  Budget budget(round.out);
  std::erase_if(unread_,
                [&](const auto& each) { return !objects.manifest().awaits_reading(each.first); });
  for (const Manifest::Upload& upload : objects.manifest().uploads) {
    const auto [seen, is_new] = unread_.try_emplace(upload.file.name, round.in.now);
    if (is_new && upload.node != round.in.node) other_uploaded_at_ = round.in.now;
    if (!objects.manifest().kept.covers(upload.file)) {
      finished_.push_back(upload);
      continue;
    }
    if (!is_its_turn_to_read(round, upload, seen->second) || !budget.allows_more()) continue;
    budget.spend_a_request();
    budget.spend(upload.file.size);
    const auto read = [&] { return read_back(round, upload); };
    if (TRY(round.attempt(upload.file, read))) finished_.push_back(upload);
  }
  return {};
}

Result<bool> Uploader::read_back(Round& round, const Manifest::Upload& upload) {
  GroupObjects& objects = round.objects;
  const std::string key = objects.home.key_of(upload.file);
  const auto read = objects.read(key, upload.file);
  if (read && read->write != upload.write) {
    RARE_PATH("tier: an object is written again before it is read back");
    uploaded_.push_back({upload.file, round.in.node, round.in.host, upload.spans, read->write});
  } else if (read) {
    const Witness witness =
        upload.host != round.in.host ? Witness::another_host : Witness::another_node;
    const Bytes receipt = wrap(serialize(Receipt{upload, round.in.node, round.in.host}));
    if (!TRY(objects.store->create(receipt_of(key, witness), receipt)))
      TRY(objects.store->replace(receipt_of(key, witness), receipt));
  } else if (read.error().code == ErrorCode::damaged) {
    round.note_trouble(read.error().message + ", just after it was uploaded");
  } else {
    return fail(read.error());
  }
  return true;
}

}  // namespace freezeframe::tier
