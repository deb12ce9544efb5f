package switchback

import (
	"encoding/json"
	"math"
	"strconv"
)

// Settings are an arm's values from the experiment file. They cannot be changed, and the zero value has none.
//
// Each getter returns its fallback if the setting is absent or of another type, so make that control's value.
type Settings struct {
	text   string
	values map[string]any
}

// UnmarshalJSON reads an object, so that a test can make settings of its own.
func (s *Settings) UnmarshalJSON(data []byte) error {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(data, &fields); err != nil {
		return err
	}
	*s = Settings{string(data), make(map[string]any, len(fields))}
	for name, field := range fields {
		var value any
		if whole, err := strconv.Atoi(string(field)); err == nil {
			value = whole
		} else if err := json.Unmarshal(field, &value); err != nil {
			return err
		}
		s.values[name] = value
	}
	return nil
}

// MarshalJSON gives the settings as an object.
func (s Settings) MarshalJSON() ([]byte, error) {
	if s.text == "" {
		return []byte("{}"), nil
	}
	return []byte(s.text), nil
}

// Decode fills a struct or a map as [json.Unmarshal] does. Use it for lists and tables.
func (s Settings) Decode(into any) error {
	data, _ := s.MarshalJSON()
	return json.Unmarshal(data, into)
}

// Has reports whether the arm has this setting.
func (s Settings) Has(name string) bool { return s.values[name] != nil }

// Bool returns a setting that is true or false.
func (s Settings) Bool(name string, fallback bool) bool { return setting(s, name, fallback) }

// Int returns a setting that is a whole number, even if it was written as 1e4.
func (s Settings) Int(name string, fallback int) int {
	if number, ok := s.values[name].(float64); ok && number == math.Trunc(number) && math.Abs(number) < math.MaxInt {
		return int(number)
	}
	return setting(s, name, fallback)
}

// String returns a setting that is text.
func (s Settings) String(name, fallback string) string { return setting(s, name, fallback) }

// Float returns a setting that is any number.
func (s Settings) Float(name string, fallback float64) float64 {
	if whole, ok := s.values[name].(int); ok {
		return float64(whole)
	}
	return setting(s, name, fallback)
}

func setting[T any](s Settings, name string, fallback T) T {
	if value, ok := s.values[name].(T); ok {
		return value
	}
	return fallback
}
