#include "tables/arrow_stream.h"

#include <array>
#include <deque>

#include "base/bytes.h"
#include "base/fail.h"
#include "tables/arrow_heads.h"

namespace freezeframe::tables {
namespace {

constexpr std::array<std::uint8_t, 4> message_mark{0xFF, 0xFF, 0xFF, 0xFF};
constexpr std::array<std::uint8_t, 8> zeros{};

// Smaller pieces are gathered before they are written.
constexpr std::size_t piece_size = 32 << 10;

ByteSpan padding_after(std::size_t size) { return ByteSpan(zeros).first(-size % 8); }

// From bytes that are each 0 or 1. One multiplication gathers eight.
Bytes bits_of(ByteSpan bytes, bool inverted) {
  Bytes bits((bytes.size() + 7) / 8, inverted ? 0xFF : 0);
  const std::size_t whole = bytes.size() / 8;
  for (std::size_t i = 0; i < whole; ++i)
    bits[i] ^= (load<std::uint64_t>(&bytes[8 * i]) * 0x0102'0408'1020'4080U) >> 56U;
  for (std::size_t i = 8 * whole; i < bytes.size(); ++i) bits[whole] ^= bytes[i] << (i % 8);
  return bits;
}

}  // namespace

// The buffers of one message. They borrow from its columns where those are as Arrow has them.
class ArrowStream::Body {
 public:
  explicit Body(std::size_t rows) : layout{rows} {}

  void add(const ColumnSpec& spec, const ColumnData& column) {
    const std::size_t nulls = std::ranges::count(column.missing.span(), 1);
    layout.nodes.push_back({layout.rows, nulls});
    keep(nulls == 0 ? Bytes() : bits_of(column.missing.span(), true));
    if (spec.type == ColumnType::boolean) return keep(bits_of(column.values.span(), false));
    if (spec.type != ColumnType::text && spec.type != ColumnType::padded_text)
      return borrow(column.values.span());
    Bytes ends((layout.rows + 1) * sizeof(std::uint32_t));
    Bytes texts;
    std::string scratch;
    for (std::size_t row = 0; row < layout.rows; ++row) {
      const std::string_view text = text_at(spec, column, row, scratch);
      texts.insert(texts.end(), text.begin(), text.end());
      store<std::uint32_t>(&ends[(row + 1) * sizeof(std::uint32_t)], texts.size());
    }
    keep(std::move(ends));
    keep(std::move(texts));
  }

  BodyLayout layout;
  std::vector<ByteSpan> buffers;

 private:
  void keep(Bytes bytes) { borrow(kept_.emplace_back(std::move(bytes))); }

  void borrow(ByteSpan bytes) {
    buffers.push_back(bytes);
    layout.buffers.push_back({layout.size, bytes.size()});
    layout.size += bytes.size() + padding_after(bytes.size()).size();
  }

  std::deque<Bytes> kept_;
};

Result<> ArrowStream::put(ByteSpan bytes) {
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  if (held_.size() + text.size() >= piece_size && !held_.empty())
    TRY(write_(std::exchange(held_, {})));
  if (text.size() >= piece_size) return write_(text);
  held_ += text;
  return {};
}

// Each message's mark is written with the message before it.
Result<> ArrowStream::send(ByteSpan head, const Body& body) {
  std::array<std::uint8_t, 4> size{};
  store<std::uint32_t>(size.data(), head.size() + padding_after(head.size()).size());
  TRY(put(size));
  TRY(put(head));
  TRY(put(padding_after(head.size())));
  for (const ByteSpan buffer : body.buffers) {
    TRY(put(buffer));
    TRY(put(padding_after(buffer.size())));
  }
  TRY(put(message_mark));
  return write_(std::exchange(held_, {}));
}

Result<> ArrowStream::begin() {
  TRY(put(message_mark));
  TRY(send(schema_head(specs_), Body(0)));
  for (std::size_t place = 0; place < specs_.size(); ++place) {
    if (specs_[place].type != ColumnType::label) continue;
    ColumnData labels;
    for (const std::string& label : specs_[place].labels) labels.push_text(label);
    Body body(specs_[place].labels.size());
    body.add({"", ColumnType::text}, labels);
    TRY(send(dictionary_head(place, body.layout), body));
  }
  return {};
}

Result<> ArrowStream::write(const Rows& batch) {
  if (!std::exchange(has_begun_, true)) TRY(begin());
  if (batch.count == 0) return {};
  Body body(batch.count);
  for (std::size_t place = 0; place < specs_.size(); ++place)
    body.add(specs_[place], batch.columns[place]);
  return send(batch_head(body.layout), body);
}

Result<> ArrowStream::flush() {
  TRY(write(rows));
  rows.clear();
  return {};
}

Result<> ArrowStream::finish() {
  TRY(flush());
  return write_({"\0\0\0\0", 4});
}

}  // namespace freezeframe::tables
