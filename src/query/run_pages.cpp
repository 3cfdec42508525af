#include "query/run_pages.h"

#include <cmath>

#include "history/blocks/pages.h"
#include "history/reading/page.h"
#include "history/reading/totals_view.h"

namespace freezeframe::storage {
namespace {

// A page ends with the slice that fills it. With more than this it is given as records instead.
constexpr std::size_t sent_bytes_max = 14 << 20;

// For each byte that a page may send, it may read two, and make two of values once it is decoded.
// Constant columns take no room, so records are limited too.
constexpr std::size_t expansion_max = 2;
constexpr std::size_t bytes_per_record_min = 16;

// So that a quiet sensor's blocks are shared among the replicas, and other queries get their turn.
constexpr double blocks_max = 32;

// Every group's first page must come before any record is given, and it tells how to ask the rest.
constexpr double first_page_share = 0.125;

// The reader has at most a few pieces on their way, and the last of these tells it of more.
constexpr std::size_t cuts_max = 32;

// What a page has taken so far.
struct Load {
  std::size_t read = 0;
  std::size_t sent = 0;
  std::size_t records = 0;
  std::size_t values = 0;
  double blocks = 0;

  // As a share of a whole page.
  double share_of(std::size_t bytes_max) const {
    const std::size_t most = std::max(
        {sent, read / expansion_max, values / expansion_max, records * bytes_per_record_min});
    return std::max(static_cast<double>(most) / static_cast<double>(bytes_max),
                    blocks / blocks_max);
  }
};

// Deals the parts that follow a page into pieces of about a page each. They are only a guide.
class CutPlan {
 public:
  void add(Instant end, double share) {
    if (open_ > 0 && open_ + share > 1) cut();
    open_ += share;
    end_ = end;
  }
  void cut() {
    if (std::exchange(open_, 0) > 0) cuts.push_back(end_);
  }

  std::vector<Instant> cuts;

 private:
  double open_ = 0;
  Instant end_;
};

// Walks the tree in order of time: first to fill the page, and then to plan the next ones.
class RunPageWalk {
 public:
  RunPageWalk(Tree& tree, const RangeQuery& query)
      : tree_(tree),
        query_(query),
        start_(start_of(query)),
        through_(std::min(query.to, tree.base().at())),
        bytes_max_(std::min<std::size_t>(query.run_bytes_max, sent_bytes_max / 2)),
        share_max_(query.after ? 1 : first_page_share) {}

  Result<std::optional<RangeAnswer>> run() {
    for (const FileRef& root : tree_.base().roots) TRY(add_file(root));
    if (is_too_large_) return std::optional<RangeAnswer>();
    RangeAnswer answer;
    const Instant end = end_.value_or(through_);
    if (end < query_.to) answer.next = position_through(end);
    plan_.cut();
    std::erase_if(plan_.cuts, [&](Instant cut) { return cut <= end || cut >= query_.to; });
    plan_.cuts.erase(std::unique(plan_.cuts.begin(), plan_.cuts.end()), plan_.cuts.end());
    answer.runs = {SharedBytes(std::move(bytes_)), std::move(sections_), std::move(plan_.cuts)};
    return std::optional(std::move(answer));
  }

 private:
  // One sensor's part of a block, as its index lists it.
  struct Listed {
    SensorId sensor{};
    std::optional<Strip> strip;
    std::uint32_t layout = 0;
  };

  bool wants(const FileRef& ref) const {
    return ref.to > start_ && ref.from < through_ && !is_too_large_ && plan_.cuts.size() < cuts_max;
  }
  bool is_inside(const FileRef& ref) const { return ref.from >= start_ && ref.to <= through_; }
  double share() const { return load_.share_of(bytes_max_); }
  double share_of_a_block() const { return share() / load_.blocks; }

  // The page has every record up to that instant.
  void end_if_full(Instant reached) {
    if (share() >= share_max_ && reached > start_) end_ = std::min(reached, through_);
  }

  Result<> add_file(const FileRef& ref) {
    if (!wants(ref)) return {};
    if (end_) {
      const double likely = share_of_a_block() * std::pow(HistoryShape().fanout, ref.level);
      if (ref.level == 0 || likely <= 1) {
        plan_.add(ref.to, likely);
        return {};
      }
    }
    return tree_.open(ref, [&](TreeFile& file) {
      return ref.level == 0 ? add_block(file, ref) : add_index(file);
    });
  }

  Result<> add_index(TreeFile& index) {
    const std::vector<FileRef>& children = index.contents().children;
    const auto is_whole = [this](const FileRef& child) { return is_inside(child); };
    if (end_ || !is_narrow(query_.sensors) || std::ranges::none_of(children, is_whole)) {
      for (const FileRef& child : children) TRY(add_file(child));
      return {};
    }
    std::vector<std::vector<Listed>> by_child(children.size());
    TRY(for_each_totals(index, query_.sensors, [&](const TotalsView& totals) -> Result<> {
      by_child[totals.child].push_back(
          {totals.sensor, totals.strip, known_.intern(*totals.layout)});
      return {};
    }));
    StripReader strips(tree_, children);
    for (std::uint32_t child = 0; child < children.size(); ++child) {
      // So that a week of a quiet sensor does not cost a week of blocks.
      if (by_child[child].empty() || !wants(children[child])) continue;
      const bool by_strips = !end_ && is_inside(children[child]) && fit_a_page(by_child[child]);
      TRY(by_strips ? add_strips(strips, child, by_child[child]) : add_file(children[child]));
      if (by_strips) end_if_full(children[child].to);
    }
    return {};
  }

  // An index ends a strip by its count of records, so their number limits those.
  bool fit_a_page(const std::vector<Listed>& all) const {
    std::size_t bytes = 0;
    for (const Listed& each : all) {
      if (!each.strip) return false;
      const std::size_t record_size = size_of(known_.layouts[each.layout]) / expansion_max;
      bytes +=
          std::max<std::size_t>(each.strip->size, HistoryShape().slice_records *
                                                      std::max(record_size, bytes_per_record_min));
    }
    return all.size() == 1 ? all[0].strip->size <= bytes_max_ : bytes <= bytes_max_;
  }

  Result<> add_strips(StripReader& strips, std::uint32_t child, const std::vector<Listed>& all) {
    for (const Listed& each : all) {
      const Layout& layout = known_.layouts[each.layout];
      begin_section({&layout, 1});
      TRY(strips.scan_stored(child, *each.strip, each.sensor, [&](const SensorRun& run) {
        add_run(run, layout);
        return Result<>();
      }));
      load_.read += each.strip->size;
    }
    ++load_.blocks;
    return {};
  }

  Result<> add_block(TreeFile& file, const FileRef& ref) {
    const FileContents& contents = file.contents();
    Block block(file);
    const std::vector<std::size_t> bands = contents.bands_of(query_.sensors);
    const std::vector<Instant>& starts = contents.slice_starts;
    const double part = 1.0 / static_cast<double>(starts.size());
    const std::size_t end = block.slice_at(through_) + 1;
    // A slice may have records of the instant at which the next starts.
    const auto whole_before = [&](std::size_t slice) {
      return slice < starts.size() ? starts[slice] - 1ns : ref.to;
    };
    const auto add = [&](const SensorRun& run, std::size_t slice) -> Result<> {
      if (run.layout >= contents.layouts.size())
        return fail(ErrorCode::damaged, "a run has no layout");
      if (run.carried && run.count == 1) return {};
      if (starts[slice] < start_ || whole_before(slice + 1) > through_) {
        TRY(get_stamps(run, edge_));
        if (edge_.stamp(run.count - 1) <= start_ || edge_.stamp(edge_.first_own()) > through_)
          return {};
      }
      add_run(run, contents.layouts[run.layout]);
      return {};
    };
    begin_section(contents.layouts);
    std::size_t slice = block.slice_at(start_);
    while (slice < end && !end_) {
      const std::size_t last = end_of_step(block, contents, bands, {slice, end});
      if (is_too_large_) return {};
      TRY(block.scan_stored(bands, {slice, last, end}, query_.sensors, add));
      load_.blocks += part * static_cast<double>(last - slice);
      end_if_full(whole_before(slice = last));
    }
    while (slice < end) plan_.add(whole_before(++slice), part * share_of_a_block());
    return {};
  }

  // The end of the slices that are likely to fill the page. Each band's are read in one piece.
  std::size_t end_of_step(const Block& block, const FileContents& contents,
                          const std::vector<std::size_t>& bands, Block::Slices left) {
    const std::vector<DigestSum>& digests = contents.slice_digests;
    const std::size_t records = digests.size() > 1 ? digests[1].records - digests[0].records : 0;
    std::size_t record_size = 0;
    for (const Layout& layout : contents.layouts)
      record_size = std::max(record_size, size_of(layout));
    Load most = load_;
    std::size_t slice = left.first;
    do {
      const std::size_t bytes = block.bytes_in(slice++, bands);
      most = {most.read + bytes, most.sent + bytes, most.records + records,
              most.values + records * record_size};
    } while (slice < left.last && most.share_of(bytes_max_) < share_max_);
    is_too_large_ = most.sent > sent_bytes_max;
    load_.read = most.read;
    return slice;
  }

  void begin_section(std::span<const Layout> layouts) {
    if (sections_.empty() || !std::ranges::equal(sections_.back().layouts, layouts))
      sections_.push_back({0, {layouts.begin(), layouts.end()}});
  }

  void add_run(const SensorRun& run, const Layout& layout) {
    if (sections_.back().has_checksums != run.has_checksums) {
      if (sections_.back().size > 0) sections_.push_back({0, sections_.back().layouts});
      sections_.back().has_checksums = run.has_checksums;
    }
    const std::size_t before = bytes_.size();
    if (before == 0) bytes_.reserve(bytes_max_);  // It costs nothing until it is used.
    const std::size_t record_size =
        append_sent_run(run, layout, run_for(query_.channels, run.sensor).picks, bytes_);
    sections_.back().size += bytes_.size() - before;
    load_.sent = bytes_.size();
    load_.records += run.count;
    load_.values += run.count * record_size;
  }

  Tree& tree_;
  const RangeQuery& query_;
  const Instant start_;
  const Instant through_;
  const std::size_t bytes_max_;
  const double share_max_;
  Bytes bytes_;
  std::vector<StoredRuns::Section> sections_;
  Load load_;
  std::optional<Instant> end_;  // Set once the page is full.
  bool is_too_large_ = false;
  CutPlan plan_;
  Records known_;  // Only its layouts.
  RunColumns edge_;
};

}  // namespace

Result<std::optional<RangeAnswer>> run_page(Tree& tree, const RangeQuery& query) {
  return RunPageWalk(tree, query).run();
}

}  // namespace freezeframe::storage
