#include "tier/returned_spans.h"

namespace freezeframe::tier {
namespace {

using namespace storage;

Spans lacking_on_the_disk(Round& round, const std::vector<FileRef>& files, const Spans& spans) {
  Spans lacking;
  for (const FileRef& file : files) {
    const Spans part = common(spans, {span_of(file)});
    if (part.empty()) continue;
    const auto children = round.is_absent(file) ? std::nullopt : round.children_of(file);
    // A block that reaches into a span which was always kept has never been deleted.
    if (!file.has_children() && round.objects.manifest().always_kept().covers(file)) continue;
    lacking =
        either(std::move(lacking), children ? lacking_on_the_disk(round, *children, part) : part);
  }
  return lacking;
}

}  // namespace

Result<> ReturnedSpans::run(Round& round) {
  const Base& base = *round.in.base;
  GroupObjects& objects = round.objects;
  const Spans doubted = without(base.kept, objects.manifest().always_kept().spans);
  if (std::exchange(adoptions_, round.in.adoptions) != round.in.adoptions || !lacking_.empty() ||
      !without(doubted, doubted_).empty()) {
    lacking_ = lacking_on_the_disk(round, base.roots, doubted);
  }
  doubted_ = doubted;
  Result<> taken;
  // Then no deletion that was decided before is still under way.
  if (round.is_the_deleter()) {
    taken = objects.manifests.change([&](Manifest& next) -> Result<> {
      next.take_back({.spans = without(doubted, lacking_), .rollups = base.rollups.kept()});
      return {};
    });
  }
  round.offered = objects.manifest().kept;
  round.offered.spans = without(round.offered.spans, lacking_);
  return taken;
}

}  // namespace freezeframe::tier
