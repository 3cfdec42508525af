#include "spelling.h"

#include <future>
#include <numeric>
#include <thread>

#include "runtime/threads.h"

namespace freezeframe::python {
namespace {

using Codes = std::span<const std::uint32_t>;
using Starts = std::span<const std::int32_t>;

// Texts are copied in whole steps, so each may run over into the next.
constexpr std::size_t step = 16;

// Most of a long column's time goes in the first touch of its pages, which threads can share.
constexpr std::size_t rows_for_a_thread = 1 << 20;
constexpr std::size_t threads_max = 8;

void side_by_side(std::size_t parts, const std::function<void(std::size_t)>& work) {
  std::vector<std::future<void>> others;
  for (std::size_t part = 1; part < parts; ++part) others.push_back(in_background(work, part));
  work(0);
  for (std::future<void>& other : others) other.get();
}

std::size_t size_of(Codes codes, Starts starts) {
  std::size_t size = 0;
  for (const std::size_t code : codes) {
    if (code + 1 >= starts.size()) throw std::out_of_range("a row has no such text");
    size += starts[code + 1] - starts[code];
  }
  return size;
}

// Writes only bytes [at, end) of `to`.
template <class Offset>
void spell(Codes codes, Starts starts, const char* texts, std::size_t at, std::size_t end,
           std::uint8_t* __restrict to, Offset* __restrict ends) {
  for (const std::size_t code : codes) {
    const char* const text = texts + starts[code];
    const std::size_t size = starts[code + 1] - starts[code];
    if (at + size + step > end) [[unlikely]] {
      std::copy_n(text, size, to + at);
    } else {
      std::memcpy(to + at, text, step);
      for (std::size_t i = step; i < size; i += step) std::memcpy(to + at + i, text + i, step);
    }
    *ends++ = static_cast<Offset>(at += size);
  }
}

template <class Offset>
void spell_all(Codes codes, Starts starts, const char* texts, tables::ColumnBytes& offsets,
               tables::ColumnBytes& bytes) {
  static const auto threads =
      std::clamp<std::size_t>(std::thread::hardware_concurrency(), 1, threads_max);
  const std::size_t parts = std::min(codes.size() / rows_for_a_thread + 1, threads);
  const auto first_of = [&](std::size_t part) { return codes.size() * part / parts; };
  const auto codes_of = [&](std::size_t part) {
    return codes.first(first_of(part + 1)).subspan(first_of(part));
  };
  std::vector<std::size_t> places(parts + 1);
  side_by_side(parts,
               [&](std::size_t part) { places[part + 1] = size_of(codes_of(part), starts); });
  std::partial_sum(places.begin(), places.end(), places.begin());
  if (std::cmp_greater(places.back(), std::numeric_limits<Offset>::max()))
    throw std::length_error("the column has too much text for one Arrow array: read it in chunks");
  auto* const ends = reinterpret_cast<Offset*>(offsets.extend((codes.size() + 1) * sizeof(Offset)));
  std::uint8_t* const to = bytes.extend(places.back());
  ends[0] = 0;
  side_by_side(parts, [&](std::size_t part) {
    spell(codes_of(part), starts, texts, places[part], places[part + 1], to,
          ends + 1 + first_of(part));
  });
}

}  // namespace

template <class Offset>
std::pair<Buffer, Buffer> spell_out(const py::buffer& codes, const py::buffer& starts,
                                    std::string texts) {
  const Items<std::uint32_t> code_items(codes);
  const Items<std::int32_t> start_items(starts);
  const Starts all = start_items.span();
  if (all.empty() || all.front() < 0 || !std::ranges::is_sorted(all) ||
      std::cmp_greater(all.back(), texts.size()))
    throw py::value_error("the texts are malformed");
  texts.append(step, 0);
  tables::ColumnBytes offsets;
  tables::ColumnBytes bytes;
  {
    const GilReleased released;
    spell_all<Offset>(code_items.span(), all, texts.data(), offsets, bytes);
  }
  return {Buffer::of(std::move(offsets)), Buffer::of(std::move(bytes))};
}

template std::pair<Buffer, Buffer> spell_out<std::int32_t>(const py::buffer&, const py::buffer&,
                                                           std::string);
template std::pair<Buffer, Buffer> spell_out<std::int64_t>(const py::buffer&, const py::buffer&,
                                                           std::string);

}  // namespace freezeframe::python
