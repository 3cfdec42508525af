// Pages of a range.
#include "history/blocks/index.h"
#include "history/reading/interleave.h"
#include "history/reading/page.h"
#include "query/changes.h"
#include "query/late_view.h"
#include "query/run_pages.h"
#include "query/stretches.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

// A page of a quiet sensor ends after this many blocks, so that other queries get their turn.
constexpr std::size_t page_blocks_max = 128;

// The spans of time that one page is put together from.
constexpr std::size_t shares_max = 16;

RangeAnswer answer_of(const RangePage& page, bool more) {
  RangeAnswer answer{SharedBytes(encoded(page.records)), {}, page.reasons};
  if (page.cut_short || more) answer.next = position_of(page.records, page.records.size() - 1);
  return answer;
}

// A span of one page, and what it is likely to hold.
struct Share {
  Instant end;
  std::uint64_t records = 0;
  std::uint64_t values = 0;

  Records empty_table() const {
    Records table;
    reserve(table, records, values);
    return table;
  }
};

struct TreePage {
  Records records;
  RangePosition reached;  // It has all up to here.
};

// Stops at the end of a slice, if it can, so that the next page need not decode that one again.
// A page of a few sensors is built by a PageBuilder, and any other by an Interleaver.
template <class Builder>
class TreeScan {
 public:
  TreeScan(Tree& tree, const RangeQuery& query, Builder& builder)
      : tree_(tree),
        query_(query),
        start_(start_of(query)),
        through_(query.to),
        builder_(builder) {}

  // Gives the position up to which the builder has been given everything.
  Result<RangePosition> run() {
    for (const FileRef& root : tree_.base().roots) TRY(add_file(root));
    return position_through(through_);
  }

 private:
  bool wants(const FileRef& ref) const { return ref.to > start_ && ref.from < through_; }

  void count_block(const FileRef& ref) {
    if (++blocks_ == page_blocks_max) through_ = std::min(through_, ref.to);
  }

  Result<> add_file(const FileRef& ref) {
    if (!wants(ref)) return {};
    return tree_.open(ref, [&](TreeFile& file) -> Result<> {
      if (ref.level > 0) return add_index(file, builder_);
      count_block(ref);
      return add_block(Block(file), ref);
    });
  }

  Result<> add_block(Block block, const FileRef& ref) {
    for (Instant from = std::max(start_, ref.from); from < std::min(through_, ref.to);) {
      const Instant to =
          std::min(through_, block.end_of_piece(from, query_.sensors, builder_.records_left(),
                                                builder_.values_left()));
      TRY(add_piece(block, std::exchange(from, to), to, builder_));
      if (builder_.half_full()) through_ = to;
    }
    return {};
  }

  Result<> add_piece(Block& block, Instant from, Instant to, Interleaver& page) {
    const RangePosition after = *std::max(query_.after, {position_through(from)});
    const auto add = [&](const RunColumns& run) -> Result<> {
      page.add(run, after);
      return {};
    };
    return block.scan_runs(from, to, query_.sensors, add, query_.channels);
  }

  Result<bool> add_piece(Block& block, Instant from, Instant to, PageBuilder& page) {
    return block.scan(from, to, query_.sensors, [&](const Records& rows) {
      add_rows(rows, page);
      return true;
    });
  }

  void add_rows(const Records& rows, PageBuilder& page) {
    if (query_.channels.empty()) return page.add_slices(rows);
    page.add_slices(with_picked_channels(rows, query_.channels));
  }

  Result<> add_index(TreeFile& index, Interleaver& /*page*/) {
    for (const FileRef& child : index.contents().children) TRY(add_file(child));
    return {};
  }

  Result<> add_index(TreeFile& index, PageBuilder& page) {
    const std::vector<FileRef>& children = index.contents().children;
    const auto by_child = TRY(read_totals_by_child(index, query_.sensors));
    StripReader strips(tree_, children);
    for (std::size_t child = 0; child < children.size(); ++child) {
      if (!wants(children[child]) || !has_one_strip_each(by_child[child])) continue;
      for (const SensorTotals& totals : by_child[child]) strips.expect(totals);
    }
    for (std::size_t child = 0; child < children.size(); ++child) {
      // So that a week of a quiet sensor does not cost a week of blocks.
      if (by_child[child].empty() || !wants(children[child])) continue;
      if (!has_one_strip_each(by_child[child])) {
        TRY(add_file(children[child]));
        continue;
      }
      count_block(children[child]);
      rows_.clear();
      for (const SensorTotals& totals : by_child[child]) {
        TRY(strips.read(totals, start_, through_, rows_));
      }
      add_rows(rows_, page);
      if (page.half_full()) through_ = std::min(through_, children[child].to);
    }
    return {};
  }

  // A busier sensor may have more in the block than a page holds.
  static bool has_one_strip_each(const std::vector<SensorTotals>& all) {
    return have_strips(all) &&
           std::ranges::adjacent_find(all, {}, &SensorTotals::sensor) == all.end();
  }

  Tree& tree_;
  const RangeQuery& query_;
  const Instant start_;
  Instant through_;
  Builder& builder_;
  std::size_t blocks_ = 0;
  Records rows_;
};

// Cuts the next page of a few sensors into spans that can be read side by side, one for each of the
// lowest indexes. The totals are only a guide: each span is a page in its own right.
class SharePlan {
 public:
  SharePlan(Tree& tree, const RangeQuery& query) : tree_(tree), query_(query) {}

  Result<std::vector<Share>> shares() {
    for (const FileRef& root : tree_.base().roots) {
      if (root.level > 0 && wants(root)) TRY(add_index(root));
    }
    if (shares_.size() < 2) return std::vector{Share{query_.to}};
    return shares_;
  }

  // The lowest indexes that the page after this one is likely to need.
  const std::vector<FileRef>& ahead() const { return ahead_; }

 private:
  bool wants(const FileRef& ref) const {
    return !done_ && ref.to > start_of(query_) && ref.from < query_.to;
  }

  Result<> add_index(const FileRef& ref) {
    // There is nothing to share, and the scan will read this anyway.
    if (ref.level == 1 && shares_.empty() && ref.to >= query_.to) return {};
    return tree_.open(ref, [&](TreeFile& index) -> Result<> {
      if (ref.level == 1) {
        add_span(ref, TRY(read_totals(index, query_.sensors)));
        return {};
      }
      const auto by_child = TRY(read_totals_by_child(index, query_.sensors));
      for (std::size_t i = 0; i < by_child.size(); ++i) {
        const FileRef& child = index.contents().children[i];
        if (by_child[i].empty() || !wants(child)) continue;
        if (child.level > 1) {
          TRY(add_index(child));
        } else {
          add_span(child, by_child[i]);
        }
      }
      return {};
    });
  }

  void add_span(const FileRef& ref, const std::vector<SensorTotals>& all) {
    std::uint64_t records = 0;
    std::uint64_t values = 0;
    for (const SensorTotals& totals : all) {
      std::uint64_t count = 0;
      for (const Aggregate& channel : totals.channels) count = std::max(count, channel.count);
      count += totals.bad.value_or(0);
      records += count;
      values += count * size_of(totals.layout);
    }
    records_ += records;
    values_ += values;
    // A scan stops once its page is half full.
    const bool fits_a_share = 2 * records <= query_.records_max && 2 * values <= page_values_max;
    full_ |= !fits_a_share || records_ > query_.records_max || values_ > page_values_max ||
             shares_.size() == shares_max;
    if (!full_) {
      shares_.push_back({std::min(ref.to, query_.to), records, values});
      return;
    }
    if (fits_a_share) ahead_.push_back(ref);
    done_ = !fits_a_share || ahead_.size() >= shares_.size();
  }

  Tree& tree_;
  const RangeQuery& query_;
  std::vector<Share> shares_;
  std::vector<FileRef> ahead_;
  std::uint64_t records_ = 0;
  std::uint64_t values_ = 0;
  bool full_ = false;  // This page is.
  bool done_ = false;
};

// Whatever is wrong with the files will be found when they are read.
void read_ahead(Tree tree, const FileRef& ref, const RangeQuery& query) {
  std::ignore = tree.open(ref, [&](TreeFile& index) -> Result<> {
    const std::vector<SensorTotals> all = TRY(read_totals(index, query.sensors));
    StripReader strips(tree, index.contents().children);
    for (const SensorTotals& totals : all) {
      if (totals.strip && totals.strip->stamps.least <= query.to) strips.expect(totals);
    }
    return {};
  });
}

Result<TreePage> narrow_page(Tree& tree, const RangeQuery& query, Records spare) {
  PageBuilder builder(query, page_values_max, std::move(spare));
  RangePosition reached = TRY(TreeScan(tree, query, builder).run());
  RangePage page = builder.finish();
  if (page.cut_short) reached = position_of(page.records, page.records.size() - 1);
  return TreePage{std::move(page.records), reached};
}

Result<RangeAnswer> wide_answer(Tree& tree, const RangeQuery& query) {
  Interleaver runs(query.channels, query.records_max, page_values_max);
  const RangePosition reached = TRY(TreeScan(tree, query, runs).run());
  RangeAnswer answer = runs.finish();
  if (!answer.next) answer.next = reached;
  return answer;
}

Result<RangeAnswer> narrow_answer(Sources& sources, const RangeQuery& query) {
  SharePlan plan(sources.tree, query);
  const std::vector<Share> shares = TRY(plan.shares());
  const auto scan_share = [&](std::size_t share, Tree& tree) {
    RangeQuery part = query;
    if (share > 0) part.after = position_through(shares[share - 1].end);
    part.to = shares[share].end;
    return narrow_page(tree, part, shares[share].empty_table());
  };
  const std::vector<TreePage> pages = TRY(in_shares<TreePage>(sources, shares.size(), scan_share));

  std::vector<const Records*> tables;
  std::size_t records = 0;
  std::size_t values = 0;
  for (const TreePage& page : pages) {
    records += page.records.size();
    values += page.records.values.size();
    if (!tables.empty() && (records > query.records_max || values > page_values_max)) break;
    tables.push_back(&page.records);
    if (page.reached != position_through(shares[tables.size() - 1].end)) break;
  }
  RangeAnswer answer{{}, pages[tables.size() - 1].reached};
  // The disk fetches the next page while this one is encoded and sent.
  sources.workers->share(1 + plan.ahead().size(), [&](std::size_t task) {
    if (task > 0) return read_ahead(sources.tree, plan.ahead()[task - 1], query);
    answer.records = SharedBytes(encoded(tables));
  });
  return answer;
}

Result<RangeAnswer> range_from_tree(Sources& sources, BatchReader& reader,
                                    const RangeQuery& whole) {
  if (!reader.may_block()) return would_block();
  RangeQuery query = whole;
  query.to = std::min(whole.to, sources.tree.base().at());
  RangeAnswer answer = TRY(is_narrow(query.sensors) ? narrow_answer(sources, query)
                                                    : wide_answer(sources.tree, query));
  if (answer.next == position_through(whole.to)) answer.next.reset();
  return answer;
}

}  // namespace

Result<RangeAnswer> saved_page(Sources& sources, BatchReader& reader, const RangeQuery& query,
                               Interruptions interruptions) {
  if (asks_for_changes(query)) {
    for (const MovedSensor& move : sources.moves) interruptions[move.sensor].push_back(move.after);
    for (auto& [sensor, instants] : interruptions) std::ranges::sort(instants);
    return changes_in(sources, reader, query, interruptions);
  }
  if (start_of(query) < sources.tree.base().at()) {
    RangeQuery whole_records = query;
    whole_records.channels.clear();
    return range_from_tree(sources, reader, whole_records);
  }
  RangeQuery part = query;
  part.to = std::min(query.to, sources.through);
  PageBuilder builder(part);
  TRY(builder.add_saved(sources.batches, reader));
  RangeAnswer answer = answer_of(builder.finish(), false);
  if (!answer.next && part.to < query.to) answer.next = position_through(part.to);
  return answer;
}

bool picks_as_it_reads(const Sources& sources, const RangeQuery& query) {
  return start_of(query) < sources.tree.base().at() && !query.revision && query.steps.empty() &&
         !asks_for_changes(query);
}

Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const RangeQuery& query) {
  if (picks_as_it_reads(sources, query)) {
    if (start_of(query) >= query.to) return RangeAnswer{SharedBytes(encoded(Records()))};
    std::optional<RangeAnswer> runs;
    if (query.run_bytes_max > 0 && reader.may_block()) runs = TRY(run_page(sources.tree, query));
    return runs ? std::move(*runs) : TRY(range_from_tree(sources, reader, query));
  }
  if (query.revision) return answer_with_late(sources, reader, query);
  if (!query.steps.empty() && query.sensors) return TRY(stretches_in(sources, reader, query));
  return TRY(saved_page(sources, reader, query, {}));
}

}  // namespace freezeframe::storage
