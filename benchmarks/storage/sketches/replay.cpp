// Replays a captured log: hashing as the edge does, rewriting, and pictures.
#include <malloc.h>
#include <fstream>
#include <random>
#include "base/check.h"
#include "history/blocks/block_writer.h"
#include "history/blocks/index.h"
#include "history/blocks/pages.h"
#include "history/digest.h"
#include "runtime/files/data_folder.h"
using namespace freezeframe;
using namespace freezeframe::storage;
namespace fs = std::filesystem;
double cpu() {
  timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec * 1e9 + t.tv_nsec;
}
long env(const char* n, long d) { return getenv(n) ? atol(getenv(n)) : d; }
int main(int, char** v) {
  mallopt(M_MMAP_THRESHOLD, 8 << 20);
  mallopt(M_TRIM_THRESHOLD, 16 << 20);
  std::vector<Batch> all;
  for (auto& e : fs::directory_iterator(v[1]))
    if (e.path().filename().string().starts_with("log-")) {
      Bytes b(e.file_size());
      std::ifstream(e.path()).read((char*)b.data(), b.size());
      for (size_t o = 0; auto f = next_frame(b, o); o = f->offset + f->size)
        if (auto* x = std::get_if<BatchEntry>(&*f->entry); x && x->saved) all.push_back(x->batch);
    }
  std::ranges::stable_sort(all, {}, &Batch::seal);
  if (long j = env("JOIN", 1); j > 1) {
    std::vector<Batch> o;
    for (size_t i = 0; i + j <= all.size(); i += j) {
      BatchContent c, s;
      for (long k = 0; k < j; ++k) {
        CHECK(decode_batch(all[i + k], c), "");
        s.saved.append(c.saved, 0, c.saved.size());
      }
      if (env("SMOOTH", 0))
        for (size_t r = 0; r < s.saved.size(); ++r)
          for (size_t k = 0; k < s.saved.values_of(r).size() / 4; ++k) {
            auto* p = s.saved.values.data() + s.saved.offset[r] + 4 * k;
            double t = s.saved.seq[r] * 1e-3 + raw(s.saved.sensor[r]),
                   n = (load<uint32_t>(p) & 255) / 256.;
            store<float>(
                p, k % 2 ? remainder(t * .3 + n * 1e-5, 6.283) : 7000 + 90 * sin(3 * t) + n * .05);
          }
      o.push_back(encode_batch(StreamId{1}, o.size() + 1, all[i + j - 1].seal, s));
    }
    all = o;
  }
  fs::path dir = "/dev/shm/blocks-" + std::to_string(getpid());
  auto disk = open_disk(dir).value();
  auto seg = std::make_shared<Segment>("log", disk->create("log").value());
  std::vector<BatchRef> refs;
  size_t off = 0, recs = 0, streaks = 0;
  double hash = 0;
  for (auto& b : all) {
    auto view = BatchView::of(b).value();
    Bytes o;
    auto body = frame_entry(entry_for(*view), refs.size(), 0, off, o);
    o.insert(o.end(), body.span().begin(), body.span().end());
    CHECK(seg->file->write(off, o), "");
    BatchRef r{b.stream, b.number, b.seal, {b.least, b.greatest}};
    r.checksum = b.checksum;
    r.checked = true;
    r.place = {seg, refs.size(), (uint32_t)off, (uint32_t)o.size()};
    off += o.size();
    r.recent = view;
    recs += view->saved();
    for (auto& s : view->sheets()) streaks += s.size();
    refs.push_back(r);
  }
  std::vector<double> hs, ws, ps, ss;
  DigestSum live;
  for (long rep = 0; rep < env("HREPS", 5); ++rep) {
    live = {};
    double t = cpu();
    Instant at = beginning_of_time;
    for (auto& r : refs) r.hashed = {};
    size_t calls = 0, wholes = 0;
    for (size_t i = 0, w = 0; i < refs.size(); ++i) {
      if ((w += refs[i].weight()) < 320000 && i + 1 < refs.size()) continue;
      w = 0;
      Instant to = i + 1 < refs.size() ? refs[i].seal : end_of_time;
      for (size_t k = i > 60 ? i - 60 : 0; k < std::min(i + 20, refs.size()); ++k) {
        if (at < to && refs[k].stamps.meets(at, to)) {
          auto d = digest_of(*refs[k].recent, at, to);
          refs[k].hashed += d;
          live += d;
          ++calls;
          if (d.records == refs[k].recent->saved()) wholes += d.records;
        }
      }
      at = to;
    }
    if (env("V", 0)) {
      fmt::print("{} batches {} calls {} whole of {}\n", refs.size(), calls, wholes, recs);
      for (int i = 1000; i < 1012; ++i) {
        auto& r = refs[i];
        fmt::print("s{} {}..{} n={} ", raw(r.stream), (r.stamps.least - r.seal) / 1us,
                   (r.stamps.greatest - r.seal) / 1us, r.recent->saved());
        for (auto& s : r.recent->sheets())
          fmt::print("[{} {} {}]", s.layout().size(), s.size(), s.records());
        puts("");
      }
    }
    hs.push_back((cpu() - t) / recs);
  }
  if (!env("MEM", 0))
    for (auto& r : refs) r.recent.reset();
  HistoryShape shape;
  shape.slice_records_per_sensor = env("RUN", shape.slice_records_per_sensor);
#ifdef FORMAT
  shape.format = BlockFormat(env("FORMAT", 1));
#endif
  Tree tree{{disk.get(), "."}, std::make_shared<Base>()};
  std::vector<FileRef> blocks;
  uint64_t names = 0, bytes = 0;
  Checkpoint cp;
  FileRef index;
  for (long rep = 0; rep < env("REPS", 5); ++rep) {
    cp = {};
    blocks.clear();
    names = bytes = 0;
    FileCache<BlockTotals> known;
    double t = cpu();
    for (size_t i = 0; i < refs.size();) {
      size_t j = i, w = 0;
      while (j < refs.size() && w < shape.block_bytes) w += refs[j++].weight();
      Instant to = j < refs.size() ? refs[j - 1].seal : refs.back().seal + 1s;
      std::vector<BatchRef> in;
      for (auto& r : refs)
        if (r.stamps.meets(cp.at, to)) in.push_back(r);
      BatchReader reader;
      BlockWriter bw(shape, cp);
      CHECK(bw.add_saved(to, in, reader), "");
      blocks.push_back(bw.save(tree.folder()).value());
      known.add(blocks.back().name, bw.take_totals());
      bw.take_bounds();
      bytes += blocks.back().size;
      i = j;
    }
    index = write_index(tree, blocks, shape.slice_records, &known).value();
    names = raw(index.name);
    ws.push_back((cpu() - t) / recs);
  }
  CHECK(hs.empty() || ws.empty() || cp.digest == live, "digests differ");
  std::mt19937_64 random(1);
  uint64_t sum = 0;
  for (long rep = 0; rep < env("PREPS", 5); ++rep) {
    double t = cpu();
    for (int i = 0; i < 200; ++i) {
      auto& b = blocks[1 + random() % (blocks.size() - 2)];
      auto f = TreeFile::open(tree.folder(), b).value();
      auto p = Block(f).picture(b.from + Duration(random() % (b.to - b.from).count()), {}).value();
      sum = checksum(p.values, sum);
    }
    ps.push_back((cpu() - t) / 200e3);
  }
  std::vector<double> ds, os;
  for (long rep = 0; rep < env("SREPS", 3); ++rep)
    for (int one : {0, 1}) {
      std::vector<Bytes> files;
      std::vector<FileContents> cs;
      size_t n = 0;
      double took = 0;
      for (auto& b : blocks) {
        auto f = TreeFile::open(tree.folder(), b).value();
        auto& c = f.contents();
        RunCodec codec;
        RunColumns rc;
        PickedChannel pick{2};
        for (size_t p = 0; p + 1 < c.part_sizes.size(); p += 200) {
          auto tiles = f.read(p, std::min(p + 200, c.part_sizes.size() - 1)).value();
          double t = cpu();
          for (auto bytes : tiles)
            for (codec::Reader tile(bytes); !tile.at_end();) {
              CHECK(codec.get_columns(RunCodec::next(tile).value(), c.layouts, rc,
                                      {Instant::max(), {&pick, (size_t)one}}),
                    "");
              n += rc.count - rc.first_own();
            }
          took += cpu() - t;
        }
      }
      CHECK(n == recs, "");
      (one ? os : ds).push_back(took / n);
    }
  for (int one : {0, 1}) {
    ChannelPlan plan{{}};
    if (one) plan[0].picks = {{2}};
    double node = 0, rd = 0, bytes = 0;
    if (shape.format == BlockFormat::first || !env("SREPS", 3)) break;
    Bytes sent;
    std::vector<ByteSpan> ranges;
    RunCodec codec;
    RunColumns rc;
    size_t n = 0, nr = 0;
    for (auto& b : blocks) {
      auto f = TreeFile::open(tree.folder(), b).value();
      auto& c = f.contents();
      for (size_t p = 0; p + 1 < c.part_sizes.size(); p += 128) {
        double t = cpu();
        ranges.clear();
        sent.clear();
        auto tiles = f.read(p, std::min(p + 128, c.part_sizes.size() - 1)).value();
        for (auto x : tiles)
          for (codec::Reader tile(x); !tile.at_end();)
            add_ranges(RunCodec::next(tile).value(), plan[0].picks, ranges);
        node += cpu() - t;
        nr += ranges.size();
        for (auto r : ranges) sent.insert(sent.end(), r.begin(), r.end());
        bytes += sent.size();
        t = cpu();
        for (codec::Reader in(sent); !in.at_end();) {
          CHECK(codec.get_columns(next_sent_run(in, plan).value(), c.layouts, rc,
                                  {Instant::max(), plan[0].picks}),
                "");
          n += rc.count - rc.first_own();
        }
        rd += cpu() - t;
      }
    }
    CHECK(n == recs, "");
    fmt::print("[node {:.1f} reader {:.1f} {:.1f}B] ", node / n, rd / n, bytes / n);
  }
  auto m = [](std::vector<double> x) {
    std::ranges::sort(x);
    return x.empty() ? 0 : x[x.size() / 2];
  };
  fmt::print(
      "hash {:.1f} rewrite {:.1f} ns; picture {:.0f} us; decode {:.1f}, one {:.1f} ns | "
      "{:.2f}+{:.2f} B, {:.1f}/streak, name {:x} digest {:x} pic {:x}\n",
      m(hs), m(ws), m(ps), m(ds), m(os), 1. * bytes / recs, 1. * index.size / recs,
      1. * recs / streaks, names >> 40, live.low >> 40, sum >> 40);
  fs::remove_all(dir);
}
