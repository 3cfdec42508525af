#include "admin/backup/tier_contents.h"

#include "admin/backup/node_calls.h"
#include "runtime/clock.h"
#include "runtime/object_stores/open_store.h"
#include "tier/chain.h"
#include "tier/pieces.h"

namespace freezeframe::backup {
namespace {

constexpr std::size_t tier_threads_max = 32;
// A running dataset lets its snapshots go as it makes later cuts.
constexpr int attempts_max = 5;

const tier::Cut* find_cut(const tier::Cuts& cuts, std::optional<std::uint32_t> copy) {
  if (!copy) return cuts.latest ? &*cuts.latest : nullptr;
  const auto found = std::ranges::find(cuts.earlier, *copy, &tier::Cuts::Earlier::number);
  return found != cuts.earlier.end() ? &found->cut : nullptr;
}

const tier::Cut& newest_of(const tier::Cuts& cuts) {
  return cuts.latest ? *cuts.latest : cuts.earlier.back().cut;
}

std::string with_life(const std::string& name, Life life) {
  return fmt::format("{}@{:016x}", name, raw(life));
}

Result<const Dataset*> read_entries(ObjectStore& store, Life life, const tier::Cut& cut,
                                    Contents& into) {
  TRY(into.add_entries(TRY(tier::read_catalogue(store, life, cut))));
  if (into.catalog.datasets.size() == 1) return &into.catalog.datasets.begin()->second;
  return fail(ErrorCode::mismatch, "{} has no catalogue of one dataset", tier::folder_of(life));
}

// Each group's newest snapshot, whether or not the others have got as far.
Result<tier::Cut> cut_for_salvage(const std::shared_ptr<ObjectStore>& store, Life life,
                                  tier::Cut cut, const Dataset& dataset) {
  for (tier::Cut::Part& part : cut.parts) {
    tier::Chain<tier::Manifest> manifests(store, tier::Home{life, part.group}.manifests());
    TRY(manifests.refresh());
    for (const tier::Manifest::Snapshot& snapshot : manifests.latest().snapshots) {
      if (!snapshot.awaited.empty() || snapshot.sensors > dataset.sensors.size()) continue;
      part.snapshot = snapshot.head;
      cut.at = std::max(cut.at, snapshot.through);
    }
  }
  return cut;
}

// The bases are kept in memory, and the pieces of log are fetched when they are wanted.
std::unique_ptr<BackupFolder> folder_over(const std::shared_ptr<ObjectStore>& store, Life life,
                                          const std::vector<tier::PinnedSnapshot>& snapshots,
                                          std::vector<GroupCopy>& copies) {
  std::map<std::pair<GroupId, FileName>, std::variant<Bytes, tier::Piece>> pieces;
  for (std::size_t nth = 0; nth < copies.size(); ++nth) {
    const auto& [listed, head] = snapshots[nth];
    GroupCopy& copy = copies[nth];
    Bytes base = serialize(head.base);
    copy.config = head.config;
    copy.base = {FileName{checksum(base)}, base.size()};
    copy.base_at = listed.base;
    copy.whole_to = listed.through;
    copy.bytes =
        head.base.tree_bytes + head.base.late.bytes() + head.base.rollups.bytes + listed.log_bytes;
    pieces[{copy.id, copy.base.name}] = std::move(base);
    for (const tier::Piece& piece : listed.log) {
      copy.log.push_back({.file = {FileName{piece.checksum}}});
      pieces[{copy.id, FileName{piece.checksum}}] = piece;
    }
  }
  return BackupFolder::over([store, life, pieces = std::move(pieces)](
                                GroupId group, const Piece& wanted) -> Result<Bytes> {
    const auto& piece = pieces.at({group, wanted.name});
    if (const auto* bytes = std::get_if<Bytes>(&piece)) return *bytes;
    return tier::get_piece(*store, tier::Home{life, group}.snapshots(),
                           std::get<tier::Piece>(piece));
  });
}

}  // namespace

bool is_url(std::string_view place) { return place.find("://") != std::string_view::npos; }

Result<TierContents> TierContents::open(const std::string& url) {
  TierContents contents;
  contents.url_ = TRY(StoreUrl::parse(url)).text();
  contents.store_ = open_object_store(contents.url_);
  auto listed = tier::list_datasets(contents.store_);
  if (!listed)
    return fail(listed.error().code, "the tier {}: {}", contents.url_, listed.error().message);
  if (listed->empty())
    return fail(ErrorCode::not_found, "the tier {} has no dataset that could be restored",
                contents.url_);
  for (auto& [life, cuts] : *listed) {
    Found& found = contents.datasets_[life] = {std::move(cuts)};
    // One that cannot be read must not keep the others from being restored.
    Contents scratch;
    const auto dataset = read_entries(*contents.store_, life, newest_of(found.cuts), scratch);
    if (!dataset || (*dataset)->lost.empty()) continue;
    std::ranges::transform((*dataset)->tier_sources, std::back_inserter(found.sources),
                           &TierSource::life);
    found.restored_at = (*dataset)->lost.back().through;
  }
  return contents;
}

// One that was dropped gives way to any other. So does one that had stopped by the time that
// another was restored from it. But a copy that runs beside its original is not preferred to it.
std::vector<Life> TierContents::meant_by(const std::string& name) const {
  std::vector<Life> lives;
  std::optional<Life> last_dropped;
  const auto reach_of = [this](Life life) { return newest_of(datasets_.at(life).cuts).at; };
  for (const auto& [life, found] : datasets_) {
    if (with_life(found.cuts.name, life) == name) return {life};
    if (found.cuts.name != name) continue;
    if (found.cuts.latest) {
      lives.push_back(life);
    } else if (!last_dropped || reach_of(life) > reach_of(*last_dropped)) {
      last_dropped = life;
    }
  }
  if (lives.empty() && last_dropped) return {*last_dropped};
  std::erase_if(lives, [&, all = lives](Life life) {
    return std::ranges::any_of(all, [&](Life other) {
      const Found& heir = datasets_.at(other);
      return std::ranges::count(heir.sources, life) > 0 && reach_of(life) <= heir.restored_at;
    });
  });
  return lives;
}

std::string TierContents::label_of(Life life) const {
  const std::string& name = datasets_.at(life).cuts.name;
  return meant_by(name) == std::vector{life} ? name : with_life(name, life);
}

Outcome TierContents::list() const {
  Outcome outcome;
  for (const auto& [life, found] : datasets_) {
    const tier::Cuts& cuts = found.cuts;
    if (cuts.latest) outcome.datasets.push_back({label_of(life), cuts.latest->at});
    for (const tier::Cuts::Earlier& earlier : cuts.earlier) {
      outcome.earlier.push_back({.number = earlier.number,
                                 .cut = {label_of(life), earlier.cut.at},
                                 .kept_since = earlier.kept_since,
                                 .dropped = !cuts.latest && &earlier == &cuts.earlier.back(),
                                 .spans = {{beginning_of_time, earlier.cut.at}}});
    }
  }
  return outcome;
}

Result<TierContents::Point> TierContents::point_for(const std::string& name,
                                                    std::optional<std::uint32_t> copy) const {
  const std::vector<Life> lives = meant_by(name);
  const std::string remedy = fmt::format("see `freezeframe backup --list {}`", url_);
  if (lives.empty())
    return fail(ErrorCode::not_found, "the tier has no dataset '{}'; {}", name, remedy);
  if (lives.size() > 1) {
    return fail(ErrorCode::usage,
                "the tier has {} datasets named '{}'. Choose one, as by --dataset {}; {}",
                lives.size(), name, label_of(lives.front()), remedy);
  }
  const tier::Cuts& cuts = datasets_.at(lives.front()).cuts;
  if (!copy && !cuts.latest) copy = cuts.earlier.back().number;
  if (find_cut(cuts, copy) != nullptr) return Point{cuts.name, lives.front(), copy};
  return fail(ErrorCode::not_found, "the tier has no copy {} of '{}'; {}", copy.value_or(0), name,
              remedy);
}

Result<std::vector<TierContents::Point>> TierContents::choose(const Choice& choice) const {
  std::set<std::string> names(choice.datasets.begin(), choice.datasets.end());
  for (const auto& [life, found] : datasets_) {
    if (choice.datasets.empty() && found.cuts.latest) names.insert(found.cuts.name);
  }
  if (names.empty())
    return fail(ErrorCode::usage, "every dataset of the tier was dropped; name one with --dataset");
  if (choice.copies.size() > 1 || (!choice.copies.empty() && names.size() > 1))
    return fail(ErrorCode::usage,
                "each dataset of a tier numbers its own copies: give one --dataset and one --copy");
  const auto copy = choice.copies.empty() ? std::nullopt : std::optional(choice.copies.front());
  std::vector<Point> points;
  points.reserve(names.size());
  for (const std::string& name : names) points.push_back(TRY(point_for(name, copy)));
  return points;
}

Result<Contents> TierContents::take(const Point& point, bool salvage) {
  for (int attempt = 1;; ++attempt) {
    Contents contents{.tier = url_, .source = {point.life, {}, random_seed()}};
    const Result<> filled = fill(contents, point, salvage);
    if (filled) return contents;
    give_back(contents.source);
    const ErrorCode code = filled.error().code;
    if (attempt == attempts_max || (code != ErrorCode::expired && code != ErrorCode::damaged))
      return fail(code, "the tier {}: {}", url_, filled.error().message);
  }
}

Result<> TierContents::fill(Contents& contents, const Point& point, bool salvage) {
  tier::Chain<tier::Cuts> cuts(store_, tier::cuts_of(point.life));
  TRY(cuts.refresh());
  const tier::Cut* found = find_cut(cuts.latest(), point.copy);
  if (found == nullptr) return fail(ErrorCode::not_found, "that cut of '{}' is gone", point.name);
  const Dataset& dataset = *TRY(read_entries(*store_, point.life, *found, contents));
  const tier::Cut cut =
      salvage ? TRY(cut_for_salvage(store_, point.life, *found, dataset)) : *found;

  contents.source.groups = dataset.groups;
  contents.manifest.datasets = {{dataset.name, cut.at}};
  for (const tier::Cut::Part& part : cut.parts) contents.manifest.groups.push_back({part.group});
  if (!contents.is_consistent() || cut.parts.size() != dataset.groups.size())
    return fail(ErrorCode::mismatch, "the cut of '{}' does not match its catalogue", point.name);

  std::vector<tier::PinnedSnapshot> snapshots(cut.parts.size());
  TRY(in_parallel(cut.parts.size(), tier_threads_max, [&](std::size_t nth) -> Result<> {
    const auto& [group, snapshot] = cut.parts[nth];
    snapshots[nth] =
        TRY(tier::pin_snapshot(store_, {point.life, group}, snapshot, contents.source.pin));
    return {};
  }));
  contents.folder = folder_over(store_, point.life, snapshots, contents.manifest.groups);
  return {};
}

void TierContents::give_back(const TierSource& source) const {
  for (const GroupId group : source.groups) {
    if (!tier::unpin(store_, {source.life, group}, source.pin)) return;
  }
}

}  // namespace freezeframe::backup
