#include "history/upkeep/rollup_writer.h"

#include <map>
#include <set>

#include "base/check.h"
#include "history/blocks/index.h"
#include "history/repair/salvage.h"
#include "history/timing.h"
#include "history/upkeep/late_rollups.h"
#include "wire/quality.h"

namespace freezeframe::storage {

using Bands = std::map<SensorId, std::vector<RollupRow>>;

struct BegunLeaf {
  Hold span;
  Duration every{};
  Instant through;
  Bands bands;
};

namespace {

constexpr std::int64_t leaf_steps_max = 60;
constexpr std::int64_t fanout = 16;

// A leaf is added up for so many channels at a time, which take 20 MB.
constexpr std::size_t channels_at_once = 2048;

// The log is not rewritten meanwhile, so a step ends with the leaf that passes either of these.
constexpr std::size_t step_leaves_max = 64;
constexpr std::uint64_t step_records_max = 4 << 20;
// A leaf of one row may span hours, so a step reads only so many of its blocks.
constexpr std::size_t step_blocks_max = 8;

// The last of the rows, which is a new one unless that has this span and layout.
RollupRow& row_for(std::vector<RollupRow>& rows, Hold span, const Layout& layout) {
  const bool is_alike = !rows.empty() && *rows.back().layout == layout;
  if (is_alike && rows.back().to == span.to) return rows.back();
  return rows.emplace_back(RollupRow{
      span.from, span.to, is_alike ? rows.back().layout : std::make_shared<Layout>(layout), 0,
      std::vector<RollupCell>(layout.size())});
}

void add_to_cells(std::vector<RollupCell>& cells, const RunColumns& run, std::size_t first,
                  std::size_t end) {
  const std::uint8_t* column = run.values.data();
  for (RollupCell* cell = cells.data(); const Field& field : *run.layout) {
    (cell++)->add(field, column + first * field.size, end - first);
    column += run.count * field.size;
  }
}

// It leaves `words` empty unless the record is partly bad.
void find_bad_words(const RunColumns& run, std::size_t record, BadWords& words) {
  words.clear();
  if (!is_partly_bad(run.flags[record])) return;
  for (const std::uint8_t* column = run.values.data(); const Field& field : *run.layout) {
    if (field.type == ChannelType::uint16)
      words.push_back(is_bad_quality(load<std::uint16_t>(column + record * field.size)));
    column += run.count * field.size;
  }
}

void add_partly_bad(RollupRow& row, const RunColumns& run, std::size_t first, std::size_t end) {
  BadWords words;
  BadWords next;
  for (std::size_t last = first; first < end; first = last) {
    find_bad_words(run, first, words);
    while (++last < end) {
      find_bad_words(run, last, next);
      if (next != words) break;
    }
    if (words.empty()) continue;
    PartlyBad& part = row.part_for(words);
    part.records += last - first;
    add_to_cells(part.cells, run, first, last);
  }
}

Tree::Wanted meeting(Hold span) {
  return [span](const FileRef& ref) { return ref.to > span.from && ref.from < span.to; };
}

// Plus infinity if the span has no record.
Result<Instant> first_stamp_in(Tree& tree, Hold span) {
  Instant first = end_of_time;
  TRY(tree.walk(meeting(span), [&](const FileRef&, Block& block) {
    return block.scan(span.from, span.to, {}, [&](const Records& records) {
      if (!records.empty()) first = std::ranges::min(records.stamp);
      return records.empty();
    });
  }));
  return first;
}

// The spans of the step that those of its files which are beyond repair cannot give.
Result<Spans> unreadable_spans(Tree& tree, const RollupStep& step, Instant from) {
  Spans spans;
  for (const FileRef& file : step.beyond_repair) {
    if (file.is_late() || !meeting({from, step.through})(file)) continue;
    const Result<Spans> sound = sound_spans(tree.folder(), file);
    if (!sound) TRY(tree.blame(file, fail(sound.error())));
    spans = either(spans, without({span_of(file)}, *sound));
  }
  if (!spans.empty()) RARE_PATH("the rollups pass over what no replica can read");
  return spans;
}

Result<> save_root(TreeFileWriter& file, const Folder& folder, std::uint8_t level,
                   Rollups& rollups) {
  rollups.bytes += rollups.roots.emplace_back(TRY(file.save(folder, level, {}))).size;
  return {};
}

class LeafWriter {
 public:
  LeafWriter(Tree& tree, const RollupStep& step, const Records& picture)
      : tree_(tree), every_(step.every), picture_(picture) {
    if (step.with_late) late_.emplace(tree, every_, step.awaits_files, step.beyond_repair);
  }

  // So that an earlier rollup which it had to do without is repaired.
  void note_damage() {
    if (late_ && late_->earlier().damaged()) tree_ = late_->earlier();
  }

  std::uint64_t records() const { return records_; }
  bool has_left_out_late_entries() const { return late_ && late_->has_left_out(); }

  // Plus infinity if the span has nothing to roll up. Call it before each `write`.
  Result<Instant> find_first(Hold span) {
    const Instant saved = TRY(first_stamp_in(tree_, span));
    return late_ ? std::min(saved, TRY(late_->find_first(span))) : saved;
  }

  // Adds the next few blocks to the leaf.
  Result<> add_some(BegunLeaf& leaf) {
    std::size_t blocks = 0;
    const Hold rest{leaf.through, leaf.span.to};
    const auto add = [&](const FileRef& file, Block& block) -> Result<bool> {
      TRY(add_block(block, leaf.span, {}, leaf.bands, rest.from));
      leaf.through = std::min(file.to, rest.to);
      return ++blocks < step_blocks_max;
    };
    if (TRY(tree_.walk(meeting(rest), add))) leaf.through = rest.to;
    return {};
  }

  Result<> write(const BegunLeaf& leaf, Rollups& into) {
    TreeFileWriter file = file_for(leaf.span);
    TRY(put_bands(leaf.bands, file));
    return save(file, into);
  }

  Result<> write(Hold span, Rollups& into) {
    TreeFileWriter file = file_for(span);
    for (std::size_t row = 0; row < picture_.size();) {
      Selection sensors(std::in_place);
      for (std::size_t channels = 0; row < picture_.size() && channels < channels_at_once; ++row) {
        sensors->push_back(picture_.sensor[row]);
        channels += 1 + picture_[row].layout->size();
      }
      TRY(add_bands(span, sensors, file));
    }
    return save(file, into);
  }

 private:
  static TreeFileWriter file_for(Hold span) {
    TreeFileWriter file;
    file.contents.from = span.from;
    file.contents.to = span.to;
    return file;
  }

  Result<> save(TreeFileWriter& file, Rollups& into) {
    if (late_) records_ += TRY(late_->put_bands(file));
    return save_root(file, tree_.folder(), rollup_level, into);
  }

  Result<> add_bands(Hold span, const Selection& sensors, TreeFileWriter& file) {
    Bands bands;
    TRY(tree_.walk(meeting(span), [&](const FileRef&, Block& block) -> Result<bool> {
      TRY(add_block(block, span, sensors, bands, span.from));
      return true;
    }));
    return put_bands(bands, file);
  }

  Result<> put_bands(const Bands& bands, TreeFileWriter& file) {
    for (const auto& [sensor, rows] : bands) {
      if (!rows.empty()) put_rollup_band(file, sensor, rows);
    }
    return file.write_some(tree_.folder());
  }

  // Both add the records of the leaf's `span` that are stamped `after` that instant.
  Result<> add_block(Block& block, Hold span, const Selection& sensors, Bands& bands,
                     Instant after) {
    return block.scan_runs(after, span.to, sensors, [&](const RunColumns& run) -> Result<> {
      add_run(span, after, run, bands[run.sensor]);
      return {};
    });
  }

  void add_run(Hold span, Instant after, const RunColumns& run, std::vector<RollupRow>& rows) {
    const std::size_t last = run.count_through(span.to);
    for (std::size_t first = std::max(run.first_own(), run.count_through(after)); first < last;) {
      const Instant to = round_up(run.stamp(first), every_);
      const std::size_t end = std::max(first + 1, run.count_through(to));
      RollupRow& row =
          row_for(rows, {std::max(to - every_, span.from), std::min(to, span.to)}, *run.layout);
      const std::size_t bad = for_each_good_stretch(
          run, first, end,
          [&](std::size_t from, std::size_t until) { add_to_cells(row.cells, run, from, until); });
      if (bad > 0) add_partly_bad(row, run, first, end);
      row.bad += bad;
      records_ += end - std::exchange(first, end);
    }
  }

  Tree& tree_;
  const Duration every_;
  const Records& picture_;
  std::optional<LateLeaves> late_;
  std::uint64_t records_ = 0;
};

Result<> write_parent(Tree& tree, std::span<const FileRef> children, std::uint8_t level,
                      Rollups& into) {
  std::vector<TreeFile> files;
  std::set<SensorId> sensors;
  for (const FileRef& child : children) {
    TRY(tree.open(child, [&](TreeFile& file) -> Result<> {
      sensors.insert(file.contents().bands.begin(), file.contents().bands.end());
      files.push_back(std::move(file));
      return {};
    }));
  }
  sensors.erase(sensors.lower_bound(SensorId{first_late_band}), sensors.end());
  TreeFileWriter parent;
  parent.contents.from = children.front().from;
  parent.contents.to = children.back().to;
  parent.contents.children.assign(children.begin(), children.end());
  for (const SensorId sensor : sensors) {
    std::vector<RollupRow> rows;
    for (std::size_t child = 0; child < children.size(); ++child) {
      const Result<std::vector<RollupRow>> parts = read_rollup_rows(files[child], sensor);
      if (!parts) return tree.blame(children[child], fail(parts.error()));
      for (const RollupRow& part : *parts)
        row_for(rows, span_of(children[child]), *part.layout).merge(part);
    }
    put_rollup_band(parent, sensor, rows);
    TRY(parent.write_some(tree.folder()));
  }
  TRY(put_late_bands_above(tree, children, files, parent));
  return save_root(parent, tree.folder(), level, into);
}

// Gives the instant up to which the rollups are made: the leaf's start, until it is whole.
Result<Instant> go_on_with_leaf(LeafWriter& writer, Hold span, RollupStep& step, Rollups& rollups) {
  const std::shared_ptr<const BegunLeaf> begun = std::exchange(step.begun, nullptr);
  const bool goes_on = begun && begun->every == step.every && begun->span.from == span.from &&
                       begun->span.to <= span.to;
  BegunLeaf leaf = goes_on ? *begun : BegunLeaf{span, step.every, span.from};
  TRY(writer.add_some(leaf));
  if (leaf.through < leaf.span.to) {
    step.begun = std::make_shared<const BegunLeaf>(std::move(leaf));
    return span.from;
  }
  TRY(writer.write(leaf, rollups));
  return leaf.span.to;
}

Result<> add_leaves(Tree& tree, RollupStep& step, const Records& picture, Rollups& rollups) {
  if (rollups.through == beginning_of_time) rollups.horizon = beginning_of_time;
  rollups.whole_from = std::min(rollups.whole_from, rollups.through);
  rollups.late_from = step.with_late ? std::min(rollups.late_from, rollups.through) : end_of_time;
  // Before the horizon only holds are left. Each takes a step of its own.
  const Spans kept = without(common(tree.base().kept, {{rollups.through, step.through}}),
                             TRY(unreadable_spans(tree, step, rollups.through)));
  rollups.through = kept.empty() ? step.through : kept.front().from;
  if (kept.empty()) return {};
  auto [start, end] = kept.front();
  CHECK(end <= tree.base().at(), "P3: a rollup is of all the records of its span");
  const Duration span = leaf_span(step.every);
  LeafWriter writer(tree, step, picture);
  for (std::size_t leaves = 0;
       rollups.through < end && leaves < step_leaves_max && writer.records() < step_records_max;
       ++leaves) {
    const Instant from = std::exchange(rollups.through, end);
    const Instant first = TRY(writer.find_first({from, end}));
    if (first == end_of_time) break;
    RARE_PATH("records are rolled up");
    if (step.reach) end = std::min(end, round_up(first + *step.reach, step.every));
    rollups.through = std::min(round_up(first, span), end);
    const Hold leaf{std::max(from, round_up(first, span) - span), rollups.through};
    if (span > step.every) {
      TRY(writer.write(leaf, rollups));
      continue;
    }
    rollups.through = TRY(go_on_with_leaf(writer, leaf, step, rollups));
    if (step.begun) break;
  }
  if (start < rollups.through)
    rollups.covered = either(rollups.covered, {{start, rollups.through}});
  const LateFiles& late = tree.base().late;
  if (late.through < rollups.through || writer.has_left_out_late_entries())
    rollups.late_from = std::max(rollups.late_from, rollups.through);
  for (const Hold& lacking : common(late.incomplete, {{start, rollups.through}}))
    rollups.late_from = std::max(rollups.late_from, lacking.to);
  TRY(index_rollups(tree, step.every, rollups));
  writer.note_damage();
  return {};
}

// What lies beneath a damaged file is left to the next sweep.
std::vector<FileRef> let_go(Tree tree, const RollupStep& step, Rollups& rollups) {
  const Spans kept = common(rollups.kept(), either(step.held, {{step.horizon, end_of_time}}));
  const Spans gone = without(rollups.kept(), kept);
  const auto is_kept = [&](const FileRef& ref) { return !common(kept, {span_of(ref)}).empty(); };
  const auto loses = [&](const FileRef& ref) { return !common(gone, {span_of(ref)}).empty(); };
  std::vector<FileRef> expired;
  for (const FileRef& root : rollups.roots) {
    std::ranges::remove_copy_if(tree.list({root}, loses).value_or(std::vector{root}),
                                std::back_inserter(expired), is_kept);
  }
  for (const FileRef& ref : expired) rollups.bytes -= std::min(rollups.bytes, ref.size);
  std::erase_if(rollups.roots, std::not_fn(is_kept));
  rollups.covered = common(rollups.covered, kept);
  rollups.horizon = std::max(rollups.horizon, step.horizon);
  rollups.held = common(kept, {{beginning_of_time, rollups.horizon}});
  return expired;
}

}  // namespace

Duration leaf_span(Duration every) {
  return every * std::clamp<std::int64_t>(timing::rollup_leaf_span / every, 1, leaf_steps_max);
}

std::vector<FormerRollup> ends_of_former_steps(std::vector<FormerRollup> former) {
  Instant end = beginning_of_time;
  for (FormerRollup& each : former)
    each.due_through = end = std::max(end, round_up(each.due_through, leaf_span(each.step)));
  return former;
}

Instant round_down(Instant at, Duration step) {
  return at - (at.time_since_epoch() % step + step) % step;
}

Result<> index_rollups(Tree& tree, Duration every, Rollups& rollups) {
  std::uint8_t level = rollup_level + 1;
  for (Duration span = fanout * leaf_span(every); span <= timing::rollup_file_span_max;
       span *= fanout, ++level) {
    const std::vector<FileRef> roots = std::exchange(rollups.roots, {});
    for (auto first = roots.begin(); first != roots.end();) {
      const Instant end = round_up(first->to, span);
      const auto last = std::find_if(first, roots.end(), [&](const FileRef& ref) {
        return ref.level >= level || ref.to > end;
      });
      if (end > rollups.through || last - first < 2) {
        rollups.roots.push_back(*first++);
        continue;
      }
      const std::span<const FileRef> children(std::exchange(first, last), last);
      Tree reader = tree;
      const Result<> written = write_parent(reader, children, level, rollups);
      if (written) continue;
      if (!reader.damaged()) return fail(written.error());
      tree = reader;
      std::ranges::copy(children, std::back_inserter(rollups.roots));
    }
  }
  return {};
}

Result<std::vector<FileRef>> roll_up(Tree& tree, RollupStep& step, const Records& picture,
                                     Rollups& rollups) {
  if (step.every > 0ns) TRY(add_leaves(tree, step, picture, rollups));
  std::vector<FileRef> expired = let_go(tree, step, rollups);
  if (step.ends_them) {
    rollups.through = beginning_of_time;
    rollups.covered.clear();
    rollups.late_from = end_of_time;
  }
  return expired;
}

}  // namespace freezeframe::storage
