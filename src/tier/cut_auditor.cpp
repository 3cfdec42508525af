#include "tier/cut_auditor.h"

#include "tier/restore_points.h"

namespace freezeframe::tier {
namespace {

std::vector<std::vector<Piece>> catalogues_in(const Cuts& cuts) {
  std::vector<std::vector<Piece>> all{cuts.catalogue};
  if (cuts.latest) all.push_back(cuts.latest->catalogue);
  for (const Cuts::Earlier& each : cuts.earlier) all.push_back(each.cut.catalogue);
  return all;
}

}  // namespace

std::set<Piece> catalogue_pieces(const Cuts& cuts) {
  std::set<Piece> pieces;
  for (const std::vector<Piece>& each : catalogues_in(cuts))
    pieces.insert(each.begin(), each.end());
  return pieces;
}

Result<> CutAuditor::run(const DatasetEntries& dataset, const Cuts& cuts) {
  TRY(mend_catalogues(dataset, cuts));
  return check_next_snapshot(cuts);
}

// A piece's order is the count of the entries up to its end.
Result<> CutAuditor::mend_catalogues(const DatasetEntries& dataset, const Cuts& cuts) {
  const std::string folder = catalogue_of(branch_);
  std::set<Piece> unsound = TRY(watch_.find_unsound(*store_, folder, catalogue_pieces(cuts)));
  for (const std::vector<Piece>& catalogue : catalogues_in(cuts)) {
    std::uint64_t end = 0;
    for (const Piece& piece : catalogue) {
      const std::uint64_t first = std::exchange(end, piece.order);
      flaws_.erase(piece);
      if (!unsound.contains(piece)) continue;
      std::vector<SharedBytes> entries;
      for (std::uint64_t nth = first; nth < std::min(end, dataset.entries.size()); ++nth)
        entries.push_back(dataset.entries[nth]);
      if (const Bytes bytes = serialize(entries); checksum(bytes) == piece.checksum) {
        TRY(put_piece(*store_, folder, end, bytes));
        unsound.erase(piece);
      } else {
        flaws_[piece] = fmt::format("the object {} is damaged or missing", key_of(folder, piece));
      }
    }
  }
  return {};
}

// While the cuts move on, each group sees to the pieces of its latest snapshot.
Result<> CutAuditor::check_next_snapshot(const Cuts& cuts) {
  std::vector<Cut::Part> parts;
  for (const Cuts::Earlier& each : cuts.earlier)
    std::ranges::copy(each.cut.parts, std::back_inserter(parts));
  if (cuts.latest && std::exchange(last_cut_, cuts.latest->at) == cuts.latest->at)
    std::ranges::copy(cuts.latest->parts, std::back_inserter(parts));
  if (parts.empty()) return {};
  const auto flawed = std::ranges::find_if(
      parts, [this](const Cut::Part& each) { return flaws_.contains(each.snapshot); });
  const Cut::Part& part = flawed != parts.end() ? *flawed : parts[turn_++ % parts.size()];
  const Result<> checked = check_snapshot(store_, branch_, part);
  if (!checked && !is_a_loss(checked.error())) return fail(checked.error());
  flaws_.erase(part.snapshot);
  if (!checked) flaws_[part.snapshot] = checked.error().message;
  return {};
}

std::string CutAuditor::flaw_in(const Cuts& cuts) const {
  for (const auto& [piece, flaw] : flaws_) {
    const auto needs_it = [lost = piece](const Cut& cut) {
      return std::ranges::count(cut.catalogue, lost) > 0 ||
             std::ranges::count(cut.parts, lost, &Cut::Part::snapshot) > 0;
    };
    if (cuts.latest && needs_it(*cuts.latest))
      return fmt::format("the latest cut cannot be restored, because {}", flaw);
    for (const Cuts::Earlier& each : cuts.earlier) {
      if (needs_it(each.cut))
        return fmt::format("copy {} cannot be restored, because {}", each.number, flaw);
    }
  }
  return {};
}

}  // namespace freezeframe::tier
